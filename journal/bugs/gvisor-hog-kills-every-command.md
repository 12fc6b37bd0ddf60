# Under gVisor, a memory hog kills every command of its lease (a limit)

**Found by** the developers.

**How it shows.** `dd bs=600M` in a container of 256 MiB ends a command beside it too, and both are marked `out_of_memory`.

**Cause.** All of a container's memory belongs to gVisor's own kernel, so that is what the machine's kernel kills. gVisor has no memory killer of its own.

**What was tried.** A prototype drove a real container's cgroup from outside, with version 1. It set `oom_kill_disable`, raised the limit by 32 MiB at each notice of a shortage, up to twice the limit, and had the hog killed from inside meanwhile. The container was lost in all ten runs. In six, a new command looked for the largest process. In four, a shell that was already running had the hog's id, and in three of those it reported the SIGKILL as sent. The memory went on growing all the same, presumably because gVisor does not break off the hog's one long `read`. So no headroom would be enough.

**Not tried.** `RLIMIT_AS`, which gVisor enforces, would refuse the address space that the JVM, Go and Node.js reserve and never use.

**Why it is a limit.** With plain `runsc` of December 2022 on ext4, and no forklog, the same hog ended the whole container with 137, and its shell printed nothing more.

**Test.** `test_a_memory_hog_takes_others_with_it_as_under_the_runtime` in `scenarios/commands/test_gvisor_gaps.py` makes that comparison.
