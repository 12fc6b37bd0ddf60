# On Linux 6.1, a listing brings back a file's old size

**Found by** a reading of the kernel. It had been thought too narrow to happen, since a write and an eviction had to fit in one round trip.

**How it showed.** The time that counts ends only when the kernel has copied the listing out, and a page fault in the program's buffer prolongs it at will. With the buffer held back by `userfaultfd`, a byte was appended to a file and the kernel's inodes were dropped. Afterwards `stat` gave the old size. Without the drop it gave the new one.

**Cause.** The kernel tells an old answer from a new one by a version that it keeps in the inode. A new inode has none, so it takes whatever the listing says.

**Fix.** None was tried. A lead is to let a listing's attributes expire at once on such kernels, at the cost of a `GETATTR` for each file that is then looked at.

**Test.** `test_a_listing_brings_back_no_old_size` in `scenarios/test_stale_listings.py`, an expected failure that runs Debian's kernel in QEMU.
