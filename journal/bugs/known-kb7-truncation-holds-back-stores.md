# A save missed the stores that a truncation held back

**Found by** reading the kernel. It had never been shown.

**How it showed.** A test starves a truncating thread just after it has stopped its file's write-back. On Linux 6.1 and 6.12 the save then succeeded without an earlier store, in its first run on each.

**Cause.** Those kernels call a page written as soon as it is queued for the file, and the truncation holds that queue. An `fsync` holds it too.

**Fix.** Both hold the file's lock meanwhile. After starting the write-back, a flush takes the lock of each file that is open for writing, by an `lseek` that the host refuses at once. A waiting request that has the lock serves as well, since it may be waiting for this very save.

**What failed.** The first version used `SEEK_END`. That fetches the attributes, after which the kernel asks for capabilities before the next write, and a test that relies on it not asking hung on both kernels. It also forgot that a program's own `lseek` holds the lock while it waits for a flush.

An `unlink`, a `link` or a `rename` locks a file that is not its request's node. At first the flush gave up any lock after 250 ms beside one of those, so a rename of another file still let a save miss a store. It now looks their names up, and gives up only the locks that they have.

**A starved thread.** A `rename` can hold one lock while it waits unseen for another, so the flush used to give up a lock after 5 s beside any waiting call, and missed a thread that was starved for that long. It now asks first whether any page is held. `fuse_direct_io` takes the lock for a read only if a page of its range is on its way, so a direct read with no buffer returns at once if none is. The answer to any write-back of that file serves as well, since the kernel releases a file's held pages together.

**An ordinary user's host** knew no open files, and cannot open one by its handle. Every mount now hears `OPEN`, and such a host reaches a file by its alias. If the file's mode keeps it out, it takes the lock with a `chown` that changes nothing.

**What is left.** It cannot make the direct read of a file that it may not read, and gives that lock up after 5 s as before. A mount that it made before an upgrade is as it was.

**Test.** `a_save_has_the_stores_that_a_truncation_holds_back` in `crates/hosting/fuse/tests/kernel/old_kernels.rs`, which `scenarios/mounts/test_old_kernels.py` runs under Debian's kernel. Beside it, `a_rename_of_another_file_does_not_hurry_a_save_past_a_truncation` failed in 3 of 3 runs on 6.12 with the 250 ms, and in none of 3 on 6.1, so it needs `scripts/on-kernel` with the later kernel. So does `a_save_outwaits_a_truncation_however_long_it_is_starved`, which failed there without the direct read. With one rival thread it had passed, since the scheduler gives the truncation a turn whenever no rival is owed one, so these tests now have three. The scenario also runs as an ordinary user. The long test runs only in the virtual machine: its rivals made a neighbouring test up to four times slower, and that failed once on its limit beside two copies of it.

**Cost.** Before Linux 6.18, two more calls into the mount for each save that finds a file open for reading and writing, and up to that wait. It was not timed. Later kernels pay nothing.
