# An overlay's save missed a direct read into a buffer that had been unmapped

**Found by** reading, with [the fix for mapped buffers](../overlay-unmarked-calls.md#pinned-pages), and then reproduced by holding the store's answer to the read.

**Cause.** A cut keeps a file in doubt while it is mapped. A direct read has pinned the file's pages, and fills them later whether or not they still are.

**Fix.** A look at the mappings now fails while the lease's disk has a read under way, or its lower a direct one. All that the cut reads then stays in doubt. The lower is first sent a request of the host's own, so that none can still be in the kernel's queue.

**Rejected.** Refusing `O_DIRECT` would fail databases. The tracepoint of direct I/O needs Linux 6.4, and misses FUSE.

**Left.** A thread can be preempted after it has pinned the pages and before the device has the request. Another thread would have to unmap them, and a whole look pass, in that time.

**Test.** `test_a_direct_read_into_a_mapping_is_saved[unmapped]`.

**Cost.** Each look makes one `statfs` of the lower. A save beside a steady stream of reads from the disk needs a freeze, and hashes its files again.
