# A paused machine used up time limits

**Found by** the independent test of commands.

**How it showed.** With the host, its shim and the container stopped together for 5 s, a command of 2 s with a limit of 4 was `timed_out`.

**Cause.** The clock noticed a standstill only while it was waiting for its host.

**Fix.** A clock that wakes over 2 s late has stood still itself, and counts that time as waited.

**Test.** `test_a_paused_machine_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** The clock of an `enter` that is stopped by a signal stops too.
