# Cuts and records

A record must be the net change between two moments of a mount, across all files. Meanwhile reads should take about a microsecond, readers must not queue behind each other, a fetch of 30 ms must hold up nobody else, and a killed caller must leave nothing half done.

## How unsaved changes are held

| | a cut | a fetch in the middle of a change | code |
|---|---|---|---|
| a log of operations, replayed into the tree | free | under the lock | every operation twice; a temporary file is saved and then removed |
| mutable layers (active, frozen, tree) under a lock | swaps two layers | drop the lock, fetch, start again | every lookup and scan merges three sources |
| one persistent view (chosen) | clones a pointer | no lock is held | reads are the tree's own |

Only the last was built. The second was the plan until the tree turned out to keep its tail in a persistent map already, so unsaved edits are just more tail. A record is what one cut's map has and the saved one's lacks, less the removals of keys that were never saved.

A change is planned against a view with no lock, and applied whole under one. If the view has moved, it is planned once more while holding the turn, by then from the cache. Retrying until no one interferes would starve a long truncation beside a busy writer.

File data stays out of that map. Writes and holes are *pieces* that hide the saved extents, and only the saver edits extents. A piece points at a *blob*, which goes from a buffer to a list of chunks without any view changing. An append or overwrite goes into the same blob only within one cut, since an earlier cut may be on its way.

An unlinked inode moves to a view of its own over the tree that was saved at the time. It reads only what the lease acquired or uploaded, which the collector spares until the lease ends, whatever is trimmed.

CPU time with no kernel (`cargo run --release -p forklog-workspace --example costs`, 20,000 files, on a machine with twice as many runnable threads as cores):

| getattr | lookup | read 4 KiB | one listed entry | append 80 B | create | unlink and forget |
|---|---|---|---|---|---|---|
| 1.1 µs | 2.1 µs | 3.2 µs | 1.1 µs | 3.6 µs | 4.1 µs | 10.7 µs |

That misses the aim of a microsecond, mostly in key comparisons. It was left so: in a profile of a real mount writing 2,000 files, switching threads took 29% of the host's time, and no function of the workspace or the tree's maps reached 1%.

## Listing with no handle

The kernel sends no `opendir`, so a cookie is all there is to go on from. With entries in name order it would need a table from cookies to names, deleted names included, which is unbounded and would not survive a swap of mounts. So entries are ordered by a 63-bit hash of the name, which is the cookie. The price is in [saving-and-upload-ahead.md](saving-and-upload-ahead.md): new names land all over a huge directory.

## Upgrading in place

A successor process gets each workspace saved, and only what no record holds: the next pack and inode numbers, the quota's use, and unlinked files as lists of stored chunks. A fold must have finished first, or both processes could name a pack alike. The reference test does this at random points.

## Bugs

| bug | found by |
|---|---|
| **A fold corrupted files.** It joined neighbouring inline extents into one chunk, which is the same file. But a record appended during the fold removes and adds extents *by key*, and over the new root those keys meant other bytes. "The same files" is too weak: a fold must keep every key and every extent's length | the reference test, on its second run, with a commit stalled behind a fold. The first run of 150 cases had passed |
| A panic while saving left every later save waiting, in builds that unwind | removing the flush before an append, to see the tests fail. They hung instead |
| Xattrs and extra hard links were outside the quotas | reading the code |

To see that the tests can fail, three faults were put in, one at a time: no flush before an append, writing into an earlier cut's blob, and the old fold. The reference test caught the first two. The third slipped past both it and its own regression test, whose last change was too large for a record and so became a root. With a smaller change that test fails on the old fold.
