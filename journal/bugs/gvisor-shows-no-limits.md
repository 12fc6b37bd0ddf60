# Under gVisor, programs cannot find their limits (a limit)

**Found by** the developers.

**How it showed.** `/sys/fs/cgroup` is missing.

**Options that lost, and what is left.** With `--cgroupfs`, the release of December 2022 has the directory, but its `memory.limit_in_bytes` read 9223372036854775807 under a limit of 256 MiB. A false limit is worse than none.

**Why it is a limit.** With plain `runsc` of December 2022 on ext4, and no forklog, neither version's file of the limit was there, although the bundle asked for the mount.

**Test.** `test_a_container_finds_the_memory_limit_that_the_runtime_shows` in `scenarios/commands/test_gvisor_gaps.py` makes that comparison.
