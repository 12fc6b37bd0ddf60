# A memory kill in an earlier command's shell was not marked

**Found by** an independent review of [the fix that gave each command a cgroup](memory-kill-marks-wrong-command.md), which caused it.

**How it showed.** The only running command handed a job to a shell that an earlier command had left. The job was killed for memory, and the command exited with its 137, but without `out_of_memory`.

**Cause.** The kill is counted in the earlier command's cgroup.

**The first fix was a guess.** A command that exited with the status 137 was also marked if a process that an ended command had left was killed meanwhile. So a command that turned the job's 137 into another failure was not marked, and one that passed on some other SIGKILL just as a daemon was killed for memory was.

**Why no rule is right.** Take a command that runs `touch go`, waits for `over` and exits with 1, beside a daemon that waits for `go`, is killed for memory in a child, and makes `over`. In one task `go` orders that job, and the 1 reports its failure. In another `go` only says that a lock is free, the job is the daemon's own, and the 1 is a failed test. Every process makes the same system calls in both, so the host sees the same, and only the first should be marked. With 137 in place of 1 the same pair shows the false mark. Marking every failure, or none, only moves the error.

**Fix.** The host reports the two things that it knows, and joins them no more. `out_of_memory` says that one of the command's own processes was killed and the command failed. `memory_kills` counts the kills in the whole lease while it ran, whatever its exit code. A caller who knows that its commands hand jobs over reads the second.

**Test.** `test_a_job_that_is_handed_to_an_earlier_shell_counts_for_the_lease` in `scenarios/commands/test_command_kills.py`.

**Cost.** None. The guess needed each cgroup to tell its command's kills from later ones, and that is deleted.
