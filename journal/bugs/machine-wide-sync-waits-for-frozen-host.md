# A machine-wide `sync` waits for a frozen host (a limit)

**Found by** the developers, who [admitted it](../limits-of-leases.md).

**How it showed.** On Linux 6.1, a host with one mount and nothing to save was frozen. `sync` had not returned after 10 s, and did once the host was thawed.

**Cause.** The kernel asks every mount to save and waits for each. Only the host knows that a mount has nothing to save.

**ext4 does the same.** `sync` and `syncfs` both call `ext4_sync_fs`, which flushes the device even if nothing is dirty. We put a clean ext4 on a loop device and froze what was under it, on Linux 7.3. `sync -f` waited in `blkdev_issue_flush`, outlived `SIGKILL`, and ended when the device answered. So a stalled disk holds up a machine's `sync`, and keeps its caller from being killed, just as a frozen host does.

**Test.** `test_a_machine_wide_sync_waits_until_a_frozen_host_is_thawed` in `scenarios/mounts/test_frozen_syncs.py`. It runs in a virtual machine, since on a shared one it would wait for other tests' hosts, and hold up theirs.
