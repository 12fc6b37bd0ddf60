# A memory kill in an earlier command's shell was not marked

**Found by** an independent review of [the fix that gave each command a cgroup](memory-kill-marks-wrong-command.md), which caused it.

**How it showed.** The only running command handed a job to a shell that an earlier command had left. The job was killed for memory, and the command exited with its 137, but without `out_of_memory`.

**Cause.** The kill is counted in the earlier command's cgroup.

**Fix.** A cgroup tells the kills that came while its command ran from later ones. A command that exits with the status 137, and not by a signal, is also marked if there was such a later kill meanwhile.

**What is left.** Nothing shows who handed a job over. So a command that turns the job's 137 into another failure is not marked, and one that passes on some other SIGKILL just as a daemon is killed for memory is.

**Test.** `test_a_job_that_is_handed_to_an_earlier_shell_keeps_its_mark` in `scenarios/commands/test_command_kills.py`.

**Cost.** Each cgroup's count is read twice at a command's start and end.
