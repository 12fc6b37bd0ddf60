# A second `syncfs` succeeds after the host has died (a limit)

**Found by** reading the kernel, when the [doorbell](../syncfs.md) was built.

**How it showed.** The host is killed with a write unsaved. Three calls of `syncfs` on one open descriptor do not all fail.

**Cause.** Before Linux 6.18 the call never reaches FUSE. In `fs/sync.c` of 6.1 and 6.12 it has two sources of an error: the block device's flag, which the first waiter clears, and the mount's error counter, which each descriptor sees once. A local disk behaves so after a failed write.

**What is left.** No fix is possible once the host's processes are gone. Another error needs another failed write, so somebody must dirty a page again, and the kernel does not after a failure. A keeper process would die with the host's unit. Stacking loop devices so that each dirties the other is refused by the kernel as a cycle. Holding one write-back for ever would give every descriptor one error on 6.12, as 6.1 does by itself, but would not fail a repeat, and 6.16 and 6.17 would wait for that write. `fsync` and `forklog sync` fail every time.

**Proof, from Linux 6.12.124.** `syncfs` returns the first error of `sync_filesystem`, or else that of `errseq_check_and_advance`.

| Source of an error | Why a dead host cannot keep it up |
|---|---|
| `fuse_sync_fs` | It returns 0 before it looks at the connection, unless `fc->sync_fs` is set. Only `virtio_fs.c` sets that. |
| `writeback_inodes_sb`, `sync_inodes_sb` | They return nothing. |
| `sync_blockdev_nowait`, `sync_blockdev` | They report through `filemap_check_errors`, which clears the flag that it finds. A failed write sets it, and leaves the page clean. Each call writes every dirty page, so none can be kept for a later call. |
| `errseq_check_and_advance` | It reports a change of the mount's counter once to each descriptor. Only a failed write-back changes that. |

So each failed call needs a page that was dirtied since the call before. With the host's processes gone, only the program could dirty one. An ordinary `write` does not, since the mount writes through.

**ext4 does the same on those kernels.** With an unsaved write, on a loop device whose backing file system was full, repeated calls on one descriptor gave −1, 0, 0, 0 on Linux 6.1. On 7.3 they gave −1 three times.

**Test.** `test_a_dead_host_fails_the_first_syncfs_and_every_fsync` in `scenarios/mounts/test_old_kernels.py` has what is promised. It forces the doorbell, so it runs on any kernel.
