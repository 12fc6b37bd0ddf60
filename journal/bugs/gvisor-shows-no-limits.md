# Under gVisor, programs cannot find their limits (open)

**Found by** the developers.

**How it showed.** `/sys/fs/cgroup` is missing.

**Options that lost, and what is left.** With `--cgroupfs`, the release of December 2022 has the directory, but its `memory.limit_in_bytes` read 9223372036854775807 under a limit of 256 MiB. A false limit is worse than none.

**Test.** `test_a_container_can_read_its_memory_limit` in `scenarios/test_gvisor_gaps.py` is expected to fail.
