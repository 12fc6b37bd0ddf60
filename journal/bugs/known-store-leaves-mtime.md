# A store to a mapped file does not move its `mtime` at once (open)

**Found by** our own review of mappings, and shown by the independent test of mounts.

**How it showed.** A program stores to a file that it keeps mapped. `stat` gives the old time, so `make` misses the edit.

**Cause.** For a cached file the kernel sends no request for the `open`, the `mmap`, the store or the `stat`, and it leaves the times to us.

**What was done.** [Looking for lone stores](known-lone-store-waits-for-save.md) has cut the delay from about 30 s to 4.

**What is left.** The rest was designed and not built. Every mount would have to hear `OPEN`, let the attributes of a file that is open for writing expire at once, and write that file back before it answers a `GETATTR`. The kernel also asks that with the file's lock held, which a flush before Linux 6.18 waits for. The kernel's write-back cache would move the time by itself, but reorders writes between files.

**Test.** `test_a_mapped_store_moves_mtime` in `scenarios/test_lone_mapped_stores.py` is the expected failure.
