# A memory kill in an earlier command's shell was not marked

**Found by** an independent review of [the fix that gave each command a cgroup](memory-kill-marks-wrong-command.md), which caused it.

**How it showed.** The only running command handed a job to a shell that an earlier command had left. The job was killed for memory, and the command exited with its 137, but without `out_of_memory`.

**Cause.** The kill is counted in the earlier command's cgroup.

**Fix.** A cgroup tells the kills that came while its command ran from later ones. A command that exits with the status 137, and not by a signal, is also marked if there was such a later kill meanwhile.

**What is left.** Nothing shows who handed a job over. So a command that turns the job's 137 into another failure is not marked, and one that passes on some other SIGKILL just as a daemon is killed for memory is.

**Why no rule is right.** Take a command that runs `touch go`, waits for `over` and exits with 1, beside a daemon that waits for `go`, is killed for memory in a child, and makes `over`. In one task `go` orders that job, and the 1 reports its failure. In another `go` only says that a lock is free, the job is the daemon's own, and the 1 is a failed test. Every process makes the same system calls in both, so the host sees the same, and only the first should be marked. With 137 in place of 1 the same pair shows the false mark. Marking every failure, or none, only moves the error. `test_only_the_command_that_handed_a_job_over_is_marked` is the expected failure.

**Test.** `test_a_job_that_is_handed_to_an_earlier_shell_keeps_its_mark` in `scenarios/commands/test_command_kills.py`.

**Cost.** Each cgroup's count is read twice at a command's start and end.
