# A disk that filled during a reload still ended every mount

**Found by** a later independent test of operators' tools, against the fix in [disk-fills-in-upgrade-ends-mounts](disk-fills-in-upgrade-ends-mounts.md).

**How it showed.** Another program kept using up the inodes of the mount directory's disk. After a reload the new program exited with "No space left on device".

**Cause.** It removes each of its four sockets and binds it again. The other program took the freed inode in between, and the error was fatal.

**Fix.** A socket for which there is no room is bound in the background, as soon as there is. Mounts are served and saved meanwhile.

**Test.** `test_a_disk_that_fills_after_the_trial_ends_no_mount` in `scenarios/nodes/test_reloads.py`.

**Cost.** None. New commands need those sockets, and fail until the disk has room.
