# An upgrade's standstill used up time limits

**Found by** the independent test of commands.

**How it showed.** While an upgrade waited for two neighbours to save, a command of 6 s with a limit of 12 was `timed_out`.

**Cause.** Frozen mounts serve nothing, yet the host told clocks that nothing was failing or waiting.

**Fix.** The host counts its standstills with its outages, and says that every lease waits during one.

**Test.** `test_an_upgrade_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** None.
