# A save never ended beside many dirty ranges

**Found by** our own review of [flushes](../flushes-that-miss-nothing.md), which chose it over a save that misses pages.

**How it showed.** Three programs kept 2,048 separate pages each dirty under an ordinary user's host, whose kernel queues 256 requests. `forklog sync` did not return.

**Cause.** There were two loops that waited for the queue to fall short. That host repeated its `syncfs`, which may pass over files while the queue is full, because it could not go file by file. And every host went on taking writes, because it could not tell those that it had started from later ones.

**Fix.** Every mount now knows its open files, and an ordinary user's host opens them by their aliases. The queue is served in order and holds at most one write of a page, so the host stops once twice as many writes have come as those files have pages.

**What is left.** A sparse mapping makes that bound as large as itself. A host still repeats the `syncfs` beside a file that it may not read, and a mount that was made before an upgrade is as it was.

**Test.** `test_a_save_ends_beside_many_dirty_ranges` in `scenarios/mounts/test_busy_mappings.py`. `test_a_save_ends_beside_dirty_ranges_of_unreadable_files` is the expected failure for the rest.

**Cost.** [That of hearing `OPEN`](../hearing-every-open.md).
