# The stored form of files

## The problem

A fresh mount lists 79,000 files with their attributes, a cold host must have all metadata within a few round trips, and a sync, diff or merge must cost what changed. The other file systems tried in early experiments lost by paying a round trip for each file.

## What was chosen

**One ordered map, keyed by inode and then by kind.** A tree of directory objects, as in git, was rejected on paper: it has no place for hard links or stable inode numbers, it rewrites a whole huge directory for one new name, and its depth in round trips is the depth of the paths. One B-tree is two levels deep for Linux, makes a record a plain list of key edits, and serves as the shards' state too. The price is a back-link for each name, so that a diff of keys can be turned into paths.

**Plain B-tree splits, not content-defined ones.** Content-defined nodes would give equal contents equal roots. Nothing needs that: two versions that are compared share an ancestor, and so share untouched nodes by hash anyway.

**Entries sort by a hash of the name.** The first draft sorted by name. But the mount turns off `opendir`, so a `readdir` offset must be stateless and survive deletions, and only a hash gives that. It costs 8 incompressible bytes a name, and `ls` has to sort.

**References carry their place.** There is no chunk index to look up or keep consistent. To shrink a sparse pack without changing references, two designs were written: a successor pack with an offset index, which understands chunks, and a copy of the live byte ranges, which does not. The second also serves checkpoints and keeps the store layer ignorant of the format, so the first was dropped before it landed.

**A chunk never holds two files.** Compressing small files together would store less. It was not built, since it makes every small read decode its neighbours, and takes away the comparison of files by hash that merges and `--from` rely on.

## Measured

Linux 6.1 with its git directory: 83,795 names and 1,563 MB. The packs were in memory, in a release build on a 32-core machine under a load average above 100, so times are upper bounds.

| | |
|---|---|
| stored | 537 MB in 128 packs, of which git's own pack is about 240 MB |
| the map | 382 nodes, 12.5 MB plain and 7.2 MB stored, with a root of 23 KB |
| decoding the whole map | about 50 ms |
| listing every directory with its inodes | 0.75 to 0.9 µs an entry |
| a lookup and its inode | 1.25 µs |

The aim for listing was a few hundred nanoseconds. A profile put the largest share in the search within a leaf, so the guess was that comparing whole keys was the cost. Searching an array of each key's first eight bytes first (the commit "Try searching nodes by the first eight bytes of each key") gave 0.8 to 0.98 µs in alternating runs, which is no gain, and was taken out. The likelier cost is cache misses, since entries come in hash order and inodes lie in name order. Numbering inodes in hash order is the next thing to try.

## Import misses its goal on a busy machine

`forklog bench import --scale full --seed 11`, under the `s3` profile at a load average of 65 to 90 on 32 cores, gave a median of 7.0 s (worst 7.2 s). The baseline, `tar | zstd` in up to 64 independent parts, took 3.6 s (worst 4.5 s). Export took 8.2 s.

The store is not the main cause. Just afterwards, single imports took 5.2 and 5.6 s under `s3`, 4.2 s with no added latency, and 4.2 s into memory, where the best run seen was 1.7 s. The client used 12 to 16 s of CPU and 1.4 GB of memory. The likely cause, not yet tested, is waiting: the scan finishes before any file is read, batches are appended strictly in order so that one descheduled thread stalls the rest, and the map is built last.

A profile then showed the client mostly waiting, and its one appending thread mostly copying. An import now keeps 64 packs in flight instead of 16, and reserves each pack whole. In three alternating runs on 32 idle cores, with the store's disk in memory, medians went from 2.88, 1.48 and 1.75 s (a376e44) to 1.32, 1.18 and 1.64 s (2bae4fe). Over the baseline of the same run, that is from 1.45, 1.87 and 1.71× to 1.59, 1.45 and 1.64×: a small gain beside the noise, and still a miss. Of one 1.65 s import, the scan took 0.35 s, the data 0.8 s, the map 0.25 s, and the last round trips 0.25 s. Overlapping the first three is what is left to try.

## Bugs, and what found them

- **Folding joined neighbouring inline extents into one chunk.** That removed keys which records appended meanwhile still edited, and corrupted files. The workspace's comparison with a reference tree found it. A fold now keeps every key and length.
- **Import dropped every xattr.** It asked for the list's size with an empty buffer, as in C, and this version of `rustix` answers that with 0. The import and export round trip found it.
- **Scans were not `Send`,** because a closure over references was held across an await. Nothing inside the crate spawned one, so only a program that required `Send` showed it.
- **One bad copy from the store counted as damage.** The stand-in can flip a bit in any reply, and the simulation failed on it. A chunk is now read up to four times.
