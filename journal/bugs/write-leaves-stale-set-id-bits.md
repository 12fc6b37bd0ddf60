# The mount showed set-id bits that a write had dropped

**Found by** the independent test of mounts.

**How it showed.** A user appended to a file of mode 4755. `stat -c %a` still gave 4755, and a fork had 755.

**Cause.** After a write the kernel takes only the size and times for stale, and we sent no notice.

**Fix.** A write that may drop the bits first looks whether the file has any, and then sends a notice.

**What was rejected.** A notice for every such write would make the kernel fetch the attributes and capabilities again each time.

**Test.** `test_stat_shows_that_a_write_dropped_set_id_bits` in `scenarios/mounts/test_set_id_bits.py`.

**Cost.** One more look at the inode, in memory, for each write of an ordinary user. It was not timed.
