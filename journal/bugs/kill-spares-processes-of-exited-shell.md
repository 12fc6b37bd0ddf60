# `kill` spares what an exited shell has left

**Found by** the independent test of clients.

**How it showed.** After `sh -c 'sleep 100 &'` had exited, Python's `kill()` left the child running.

**Cause.** A kill goes to the command's supervisor, which ends with the first process.

**Still open.** No fix was built. The shim would have to keep each ended command's mark and container.

**Test.** `test_a_kill_ends_what_an_exited_shell_has_left` in `scenarios/commands/test_later_calls.py` is an expected failure.
