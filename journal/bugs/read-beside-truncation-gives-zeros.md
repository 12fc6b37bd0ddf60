# A read beside a truncation gave zeros

**Found by** the independent test of clients.

**How it showed.** One program polled a status file while another rewrote it with `echo >`. 1.8% of the reads gave the file's old length in zero bytes, some of them after `fstat` had given a size of 0.

**Cause.** The host truncates before it answers, and the kernel lowers its own size only when the truncating thread runs again. A `READ` in between got a short answer, which the kernel pads with zeros and serves up to its old size.

**Fix.** While a truncation may be under way, a short read or a `stat` of that file is answered only once the kernel's cached size is no larger than ours. The host asks for that with `statx` and `AT_STATX_DONT_SYNC`. The file's next write ends the doubt, and the truncating thread's own calls have none.

**What failed.** With only that, the test passed on Linux 7.3 and failed in 2 of 4 runs under 6.1 and 6.12 in QEMU. This cause is from reading `filemap_read`, and was not traced. The reader unlocks its page of zeros, which wakes the truncating thread, and reads the size only afterwards. If it loses its processor in between, the file can be written again by then. So a file does not grow until each thread that got a short read since its truncation sleeps or has run, as `/proc` shows.

**What is left.** That wait ends after 5 s, or 0.1 s for a thread that the host cannot see. A second reader that finds the page just before it is dropped, and then loses its processor, is unknown to the host. ext4 has a race of that kind too: the tester saw trailing zeros there 4 times in 3.6 million reads.

| Option | Why not |
|---|---|
| Wait for the file's lock | Its holder waits for the page that the `READ` has locked. |
| Answer with the old bytes | We cannot tell when to stop, and a late answer would leave them behind the new end of the last page. |

**Test.** `a_read_beside_a_truncation_shows_only_bytes_that_were_written` in `mount/kernel/races`, which failed within a second.

**Cost.** One call of the host into its mount, for the first such read after a truncation that no write has followed. A truncation is forgotten in an upgrade, which matters only if its thread does not run for all of that.
