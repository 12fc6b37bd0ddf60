# A daemon that had reset its limits outlived its command's time limit

**Found by** the independent test of clients.

**How it showed.** After `kill -9 -1`, a daemon that was started through `su`, or after `ulimit -m`, went on writing after `timed_out`.

**Cause.** With its supervisor dead, an orphan was known only by [its mark](daemon-outlives-limit-after-kill-all.md), which is a limit that any program may set.

**Fix.** After a kill, the shim also kills whatever is in the command's cgroup, which no process can leave, until a listing has nothing new. If that never happens it kills the container.

**What is left.** Under gVisor there is no such cgroup, and the tested release has no subreapers either, so there it takes no `kill -9 -1`. No fix was tried for that. Past 256 commands that still have processes, a command gets no cgroup.

**Test.** `test_a_time_limit_kills_a_daemon_that_has_shed_its_mark` in `scenarios/test_command_kills.py`, whose case `runsc` is expected to fail.

**Cost.** A read or two of the cgroup for each command that is killed.
