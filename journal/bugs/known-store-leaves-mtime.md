# A store to a mapped file does not move its `mtime` at once (open)

**Found by** our own review of mappings, and shown by the independent test of mounts.

**How it showed.** A program stores to a file that it keeps mapped. `stat` gives the old time, so `make` misses the edit.

**Cause.** For a cached file the kernel sends no request for the `mmap`, the store or the `stat`, and it leaves the times to us.

**What was done.** [Looking for lone stores](known-lone-store-waits-for-save.md) has cut the delay from about 30 s to 4.

**What failed.** Every mount now [hears `OPEN`](../hearing-every-open.md). We let the attributes of a file that is open for reading and writing expire at once, and wrote the file back before answering for them.

1. The first version did so for every question. SQLite asks in each transaction, and a small `SELECT` went from 12 µs to 3 ms.
2. The second kept up to 64 such files of a mount open, and wrote one back only if `cachestat` found a dirty page. The test passed from Linux 6.5, and that `SELECT` took 0.1 to 0.2 ms.

An independent review then found two new bugs in the second, and we took it out.

- The host's own `open` broke a program's `F_SETLEASE` lease, so a mere `fstat` killed it with `SIGIO`. `cachestat` needs an open file.
- In an outage, a `stat` of a large dirty mapping waited for room for its pages. So did `ls -l`, and queries of other, clean databases.

A timeout would have mended the second, and we saw no cure for the first. We judged those, with SQLite seven to sixteen times slower, worse than a time that is 4 s late. The kernel's write-back cache would move the time by itself, but reorders writes between files.

**Test.** `test_a_mapped_store_moves_mtime` in `scenarios/test_lone_mapped_stores.py` is the expected failure.
