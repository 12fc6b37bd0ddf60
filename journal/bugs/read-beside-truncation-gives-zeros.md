# A read beside a truncation gave zeros

**Found by** the independent test of clients.

**How it showed.** One program polled a status file while another rewrote it with `echo >`. 1.8% of the reads gave the file's old length in zero bytes, some of them after `fstat` had given a size of 0.

**Cause.** The host truncates before it answers, and the kernel lowers its own size only when the truncating thread runs again. A `READ` in between got a short answer, which the kernel pads with zeros and serves up to its old size.

**Fix.** While a truncation may be under way, a short read or a `stat` of that file is answered only once the kernel's cached size is no larger than ours. The host asks for that with `statx` and `AT_STATX_DONT_SYNC`. The file's next write ends the doubt, and the truncating thread's own calls have none.

**What failed.** With only that, the test passed on Linux 7.3 and failed in 2 of 4 runs under 6.1 and 6.12 in QEMU. This cause is from reading `filemap_read`, and was not traced. The reader unlocks its page of zeros, which wakes the truncating thread, and reads the size only afterwards. If it loses its processor in between, the file can be written again by then. So a file does not grow until each thread that got a short read since its truncation sleeps or has run, as `/proc` shows.

**What is left.** That wait ends after 5 s, or 0.1 s for a thread that the host cannot see. A second reader that finds the page just before it is dropped, and then loses its processor, is unknown to the host.

A truncation to the middle of a page has a race of its own, on any file system. The kernel zeroes the rest of that page in place, while a reader that has already looked at the size copies from it with no lock. The host hears of neither.

**The comparison.** [truncation-race.c](../experiments/truncation-race.c) counts reads with a zero byte. These are runs of 8 to 20 s with one to six readers, on Linux 7.3 at a load of 20 to 45 on 32 cores, with a debug build.

| the writer | ext4 | forklog |
|---|---|---|
| empties the file, as `echo >` does | 0 of 28.6 million | 0 of 1.26 million |
| cuts it to 4 of its 8 bytes | 50 of 9.1 million | 3 of 203,463 |

So the only zeros that we can bring about are those that ext4 gives too. The race of the second reader is known from reading the kernel, and has not been seen.

| Option | Why not |
|---|---|
| Wait for the file's lock | Its holder waits for the page that the `READ` has locked. |
| Answer with the old bytes | We cannot tell when to stop, and a late answer would leave them behind the new end of the last page. |

**Test.** `a_read_beside_a_truncation_shows_only_bytes_that_were_written` in `mount/kernel/races`, which failed within a second.

**Cost.** One call of the host into its mount, for the first such read after a truncation that no write has followed. A truncation is forgotten in an upgrade, which matters only if its thread does not run for all of that.
