# A second `syncfs` succeeds after the host has died (open)

**Found by** reading the kernel, when the [doorbell](../syncfs.md) was built.

**How it showed.** The host is killed with a write unsaved. Three calls of `syncfs` on one open descriptor do not all fail.

**Cause.** Before Linux 6.18 the call never reaches FUSE. In `fs/sync.c` of 6.1 and 6.12 it has two sources of an error: the block device's flag, which the first waiter clears, and the mount's error counter, which each descriptor sees once. A local disk behaves so after a failed write.

**What is left.** No fix is possible once the host's processes are gone. Another error needs another failed write, so somebody must dirty a page again, and the kernel does not after a failure. A keeper process would die with the host's unit. Stacking loop devices so that each dirties the other is refused by the kernel as a cycle. Holding one write-back for ever would give every descriptor one error on 6.12, as 6.1 does by itself, but would not fail a repeat, and 6.16 and 6.17 would wait for that write. `fsync` and `forklog sync` fail every time.

**Test.** `test_every_syncfs_fails_once_the_host_is_dead` in `scenarios/test_old_kernels.py` is the expected failure. It forces the doorbell, so it runs on any kernel.
