# A save never ended beside many dirty ranges

**Found by** our own review of [flushes](../flushes-that-miss-nothing.md), which chose it over a save that misses pages.

**How it showed.** Three programs kept 2,048 separate pages each dirty under an ordinary user's host, whose kernel queues 256 requests. `forklog sync` did not return.

**Cause.** There were two loops that waited for the queue to fall short. That host repeated its `syncfs`, which may pass over files while the queue is full, because it could not go file by file. And every host went on taking writes, because it could not tell those that it had started from later ones.

**Fix.** Every mount now knows its open files, and an ordinary user's host opens them by their aliases. The queue is served in order and holds at most one write of a page, so the host stops once twice as many writes have come as those files have pages.

**A file that the host may not read.** That at first still took the endless `syncfs`. The maker of a user namespace passes the modes of its own files in there. So a short-lived process, which shares the self-calls' descriptors, opens the file in a new one. Dropping the file's pages would also write them back, but is safe only under a lock that the waiting `fsync` may hold.

**Another group's file, or no user namespaces.** An ordinary user can map only its own group. But any descriptor can ask for a write-back, so the host then opens the file for writing. That comes last, since `inotify` reports its closing as a writer's.

**What is left.** A sparse mapping makes that bound as large as itself. A host still repeats the `syncfs` beside a file that it may neither read nor write, in those two cases. We built the dropping of pages for it, and [the programs died](save-breaks-file-lease.md). Showing the host another mode would show it to every program, since the kernel keeps one. A mount that was made before an upgrade is as it was.

**Test.** `test_a_save_ends_beside_many_dirty_ranges` and `test_a_save_ends_beside_dirty_ranges_of_unreadable_files` are in `scenarios/mounts/test_busy_mappings.py`. So is `test_a_save_ends_beside_dirty_ranges_of_another_groups_files`, and the test after it is the expected failure for the rest.

**Cost.** [That of hearing `OPEN`](../hearing-every-open.md).
A save that has filled the queue also starts a process for each unreadable file.
