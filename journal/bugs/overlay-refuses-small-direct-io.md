# An overlay refused direct I/O in units of 512 bytes

**Found by** a tester of 0.8.

**How it showed.** `dd oflag=direct` gave `EINVAL`, where FUSE and Docker take it.

**Cause.** The lease's disk had sectors of 4,096 bytes.

**Fix.** It has sectors of 512 bytes, unless the kernel would then stop bypassing the cache. That is so if the host's own disk has larger ones, on which Docker refuses such I/O too.

**Test.** `test_an_overlay_takes_direct_writes_of_one_sector` in `scenarios/overlay/test_awkward_programs.py`.

**Cost.** None measured.
