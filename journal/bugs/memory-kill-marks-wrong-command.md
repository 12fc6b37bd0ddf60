# `out_of_memory` went to the wrong command

**Found by** the developers.

**How it showed.** A command that failed by itself was marked if an earlier command's daemon was killed meanwhile, and so was one that sent itself SIGKILL beside a hog. One whose child was killed was not marked if another command overlapped it. With cgroup v1, a kill for the host's memory was blamed on a container whose cached files had met its limit.

**Cause.** The only evidence was a count of kills for the whole container. Version 1's `failcnt` grows each time that a limit is met, even if reclaiming a cached page is enough.

**Fix.** Each command joins a cgroup below its container's, and is marked if it fails and that cgroup's count has grown. The cgroup repeats the container's limits, since the JVM and Go look for them by their own cgroup's path. A container has a namespace for cgroups in version 1 too, so that path starts at the mount's root. In version 1 a container's shortages are its notices from `memory.oom_control`, less those of its parent.

**Options that lost, and what is left.** Version 1 first had no such namespace, and its cgroups for commands were undone: an independent review found that the JVM then saw no memory limit, since it gives up unless its cgroup is the mounted one or the mount's root is `/`. With the namespace, OpenJDK 17 under runc and crun reported the 512 MiB and 2 cores that it was given. No JVM was run on version 2. The kernel's log names the victim only by an id that is gone by then, and its line with the cgroup is limited in rate. Under gVisor, and past 256 commands that still have processes, the old guess remains.

**Test.** In `scenarios/commands/test_command_kills.py`: the three with `memory_kill` in their names, `test_cached_files_earn_no_blame_for_the_hosts_kill` and `test_a_command_finds_its_memory_limit_as_the_jvm_does`. The twin's check of the JVM's condition compared the count of matching lines, and now compares only whether it holds, since Docker meets it in the other way.

**Cost.** A command's `/proc/self/cgroup` ends in `cell-N`, and no longer names its container. Each start moves a process between cgroups, which was not timed.
