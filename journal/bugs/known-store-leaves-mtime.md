# A store to a mapped file did not move its `mtime` at once (fixed from Linux 6.5)

**Found by** our own review of mappings, and shown by the independent test of mounts.

**How it showed.** A program stores to a file that it keeps mapped. `stat` gives the old time, so `make` misses the edit.

**Cause.** For a cached file the kernel sends no request for the `open`, the `mmap`, the store or the `stat`, and it leaves the times to us.

**Fix.** [Looking for lone stores](known-lone-store-waits-for-save.md) first cut the delay from about 30 s to 4. Now every mount hears `OPEN`. The attributes of a file that is open for reading and writing expire at once, and before the host answers for them it writes the file back, if `cachestat` finds a dirty page. That write-back takes no lock, since the kernel also asks with the file's lock held.

**What failed.** The first version wrote the file back for every question. That starts a thread and makes about six round trips, and SQLite asks in each transaction: a small `SELECT` went from 12 µs to 3 ms. So the host keeps up to 64 such files of a mount open, and a standing thread asks `cachestat`, which never calls into the mount.

**What is left.** Linux 6.1 has no `cachestat`, and only the first version would work there. A slowdown of 250 times would make honest programs miss their time limits, so those hosts are as they were. So is a mount that was made before an upgrade, since its kernel has stopped sending `OPEN`, and a file that an ordinary user's host may not read.

**Test.** `test_a_mapped_store_moves_mtime` in `scenarios/test_lone_mapped_stores.py`. Beside it, `test_a_mapped_store_moves_mtime_without_cachestat` and `test_a_mapped_store_moves_mtime_in_an_earlier_releases_mount` are the expected failures. Two tests in `mount/kernel/old_kernels` now open their files before they store, since an `open` would write the stores back and leave them nothing to lose. The helper that kills a write [was mended too](test-of-killed-writes-hangs.md).

**Cost.** Microseconds for one call from Python, as the median of five rounds, in two runs of each build. They were development builds on Linux 7.3, with 32 cores at a load of about 150, so only the orders of size mean much.

| | before | after |
|---|---|---|
| `open` and `close` of a cached file | 4, 4 | 24, 25 |
| `fstat` of a file that is open for reading and writing | 1, 1 | 34, 194 |
| SQLite, a `SELECT` of one row | 11, 11 | 178, 103 |
| SQLite, an `INSERT` with `synchronous=off` | 522, 345 | 1,712, 1,125 |

One more run at a load of 160 gave 7 and 28 µs for the `open`, 5 and 199 for the `fstat`, and 28 and 198 for the `SELECT`. In WAL mode SQLite was no slower. A warm `grep -r` of 7,955 files went from 0.20 to 0.40 s, and `cp -r` of them was no slower.

An `open` also waits now while its host is frozen. Root's hosts before Linux 6.18 paid for `OPEN` already.
