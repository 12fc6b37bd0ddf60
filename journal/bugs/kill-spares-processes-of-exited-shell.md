# `kill` spared what an exited shell had left

**Found by** the independent test of clients.

**How it showed.** After `sh -c 'sleep 100 &'` had exited, Python's `kill()` left the child running.

**Cause.** A kill goes to the command's supervisor, which ends with the first process.

**Fix.** An ended command keeps its number and the name of its cgroup. A kill empties that cgroup, unless another command has been given it since, and has a new supervisor kill whatever bears the mark and wait for its death.

**Tests.** `test_a_kill_ends_what_an_exited_shell_has_left` in `scenarios/commands/test_later_calls.py`, and `test_a_late_kill_ends_only_its_own_commands_daemons` in `scenarios/commands/test_second_tries.py`.

**Cost.** A few words of memory for each command.
