# On Linux 6.1, a listing brought back a file's old size

**Found by** a reading of the kernel. It had been thought too narrow to happen, since a write and an eviction had to fit in one round trip.

**How it showed.** The time that counts ends only when the kernel has copied the listing out, and a page fault in the program's buffer prolongs it at will. With the buffer held back by `userfaultfd`, a byte was appended to a file and the kernel's inodes were dropped. Afterwards `stat` gave the old size. Without the drop it gave the new one.

**Cause.** The kernel tells an old answer from a new one by a version that it keeps in the inode. A new inode has none, so it takes whatever the listing says.

**Fix.** On such kernels the attributes in a listing expire at once, and so do those in the lookup of a file with several names, which can be overtaken in the same way. The first `stat` or `open` then asks again, while it holds the inode. The host goes by the kernel's version: Debian's 6.12.124 has the kernel's own cure, `evict_ctr`, and anything earlier is taken to lack it.

**What was rejected.** The host can see the eviction, as a `FORGET` that leaves a reference. But it cannot tell when the listing has been used, and a notice that comes before then finds no inode.

**Test.** `test_a_listing_brings_back_no_old_size` in `scenarios/mounts/test_stale_listings.py`, which runs Debian's kernel in QEMU.

**Cost.** On those kernels, one more round trip for each listed file that is then looked at. It was not timed.
