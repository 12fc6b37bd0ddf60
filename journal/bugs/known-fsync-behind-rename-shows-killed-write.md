# A killed write showed after an `fsync` that a rename was waiting for

**Found by** our own review of [file data](../one-path-for-file-data.md#still-weak), and shown by the independent test of mounts.

**How it showed.** A write was killed before the host had read it. A `rename` locked that file, and waited for another that was in `fsync`. The `fsync` returned 0 after 5 s, and a mapping then showed bytes that no fork had.

**Cause.** Pages were dropped only under their file's lock, so that no write is on its way to them. The `rename` had that lock, and the `fsync` gave up waiting to avoid a deadlock.

**Fix.** A lock that has not come for 5 s, while no write to its file waits for us, is held by something that writes nothing. So the `fsync` now drops those files' pages before it returns. They stay marked, and are dropped again under the lock.

**What is left.** Only four files are evicted at a time. If other calls hold all four, the files behind them have not been tried, and a write may be on its way there. Dropping those could lose that write, which is worse. The same holds just after an upgrade, until the host can reach files again.

**Test.** `a_killed_write_does_not_show_after_an_fsync_that_its_files_rename_waits_for` in `mount/kernel/stale_pages`. Its first version hung in 2 of about 16 runs on Linux 6.12. The doomed write had to ask for the file's capabilities again, from a mount that the test had frozen in the middle of a flush. The `fsync` now begins before the writer does.

**Cost.** None outside that wait.
