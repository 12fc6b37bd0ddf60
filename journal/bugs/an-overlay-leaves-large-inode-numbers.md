# After an overlay, inode numbers on FUSE no longer fit in 32 bits

**Found by** a tester of 0.8.

**How it showed.** One file was made on an overlay, and the session was committed. In a FUSE session of that base, the next new file had the number 6,442,450,944.

**Cause,** by reading. `Numbering::take_era` moves the tree's only count past 2^32.

**Open.** No fix has been tried. The eras could have a count of their own. Files that were made on an overlay would need a small shown number too.

**Test.** `test_fuse_keeps_small_numbers_after_an_overlay` is an expected failure.
