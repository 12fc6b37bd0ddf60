# A daemon outlived its command's time limit after `kill -9 -1`, and under gVisor

**Found by** the independent test of commands.

**How it showed.** A daemon that the command started went on writing after `timed_out`.

**Cause.** With the supervisor killed, or under a gVisor that has no subreapers, orphans go to the init, which knew them only by their session.

**Fix.** It knows them by [their mark](busy-command-outlives-its-limit.md).

**Test.** `test_a_time_limit_kills_a_daemon_after_kill_all` in `scenarios/commands/test_command_kills.py`, and `test_a_time_limit_kills_a_daemon` in `scenarios/commands/test_gvisor_gaps.py`.

**Cost.** None.
