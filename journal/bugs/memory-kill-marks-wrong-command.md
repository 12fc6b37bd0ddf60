# `out_of_memory` went to the wrong command

**Found by** the developers.

**How it showed.** A command that failed by itself was marked if an earlier command's daemon was killed meanwhile, and so was one that sent itself SIGKILL beside a hog. One whose child was killed was not marked if another command overlapped it. With cgroup v1, a kill for the host's memory was blamed on a container whose cached files had met its limit.

**Cause.** The only evidence was a count of kills for the whole container. Version 1's `failcnt` grows each time that a limit is met, even if reclaiming a cached page is enough.

**Fix.** With cgroup v2, each command joins a cgroup below its container's, and is marked if it fails and that cgroup's count has grown. The cgroup repeats the container's limits, since the JVM and Go look for them by their own cgroup's path. In version 1 a container's shortages are its notices from `memory.oom_control`, less those of its parent.

**Options that lost, and what is left.** The same on version 1 passed the tests, and was undone: an independent review found that the JVM then sees no memory limit, since it gives up unless its cgroup is the mounted one or the mount's root is `/`. The twin's check of just that had been replaced by a weaker one, and is back. A cgroup namespace on version 1 may cure it, and was not tried. No JVM was run on version 2. The review also saw a container's own kill blamed on its host about once in a thousand commands beside hogs, before and after this fix, when a count is read between the shortage and the kill. That is open. The kernel's log names the victim only by an id that is gone by then, and its line with the cgroup is limited in rate. With version 1, under gVisor, and past 256 commands that still have processes, the old guess remains. A job that a command hands to an earlier command's server belongs to that earlier command.

**Test.** Four in `scenarios/test_command_kills.py`: the three with `memory_kill` in their names, which passed on Linux 6.1 with cgroup v2 and are expected to fail with version 1, and `test_cached_files_earn_no_blame_for_the_hosts_kill`.

**Cost.** With version 2, a command's `/proc/self/cgroup` ends in `cell-N`, and each start moves a process between cgroups, which was not timed.
