# An older loop device takes a short write for a whole one

**Found by** reading `lo_complete_rq`, which checks the length only of reads. It has not been reproduced, since Linux 7.3 fails such a write.

**Cause.** A write through the page cache ends short when the room runs out. Only the host's samples of its free room stood between that and a save of wrong bytes.

**Fix.** Before 7.3, a host offers overlays only if their disks are on ext4 or XFS, and makes a disk only if its loop device has direct I/O. There `iomap` fails the whole of a write that it cannot finish. We do not know the first sound release, so the bound is the one that we have tried. The samples stay, since they also keep programs from being blamed, and cover an ext4 that falls back to its cache, as with `data=journal`.

**Rejected.** A trial on a full tmpfs would put an I/O error in the kernel's log at each start.

**Test.** `test_an_older_kernel_gets_overlays_only_where_no_write_ends_short`, whose host is told an older release.

**Cost.** On an older kernel, a host whose cache is on tmpfs, Btrfs, ZFS or a container's own root offers no overlay.
