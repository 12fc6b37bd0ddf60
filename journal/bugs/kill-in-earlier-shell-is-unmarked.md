# A memory kill in an earlier command's shell is not marked (open with cgroup v2)

**Found by** an independent review of [the fix that gave each command a cgroup](memory-kill-marks-wrong-command.md), which caused it.

**How it showed.** The only running command handed a job to a shell that an earlier command had left. The job was killed for memory, and the command exited with its 137, but without `out_of_memory`.

**Cause.** The kill is counted in the earlier command's cgroup.

**What is left.** It was seen with cgroup v1, where commands have since lost their own cgroups for another reason. With version 2 they keep them, so by reading the bug remains there. It was not run there.

**Test.** None, since an expected failure would need a machine with version 2.
