# A full overlay got no new shim

**Found by** a tester of 0.8.

**How it showed.** After its shim was killed, a lease that had used up its quota stayed live, and could not even run `rm`.

**Cause.** Each shim made directories for an error probe, and overlayfs makes a few files as it mounts.

**Fix.** Only the first shim makes a probe, since the host keeps that. Four small files hold room for the mount, and are removed for each later shim and made again before it runs a program. Ext4's own reserve would not do, since a container's root may use it and it has no inodes.

**Test.** `test_a_full_disk_gets_new_shims` in `scenarios/overlay/test_disks.py`.

**Cost.** 64 KiB and four inodes of each quota.
