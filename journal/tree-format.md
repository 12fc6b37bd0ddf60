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

## Import misses its goal on many cores

The baseline is `tar | zstd` in up to 64 independent parts, sent straight to the store. An import of Linux takes under 6 s of CPU, so on 24 cores it is bound by what it does in sequence. Timing each stage of one that took 1.1 s found these, each hidden by the one before:

| stage | cause | now |
|---|---|---|
| the scan, 220 ms | It opened every file for its xattrs and holes, and the threads queued for the process's table of descriptors: a fifth of all CPU time. | Files are opened once, to be read. 80 to 140 ms. |
| reading | Batches are taken in order, and with one for each core a slow one idled the rest. | Four for each core wait or run. |
| filling packs, 140 to 370 ms | One thread copied every byte, into pages that the kernel first had to zero. | The task that uploads a pack puts it together. |
| sending | One connection to one server. | The servers take packs in turn. |
| the map, 80 to 120 ms | It was encoded on one core. | On all, in 30 to 60 ms. |

Three threads for each core, with no limit on those running, was tried first. It doubled the client's memory to 2.8 GB, since each thread's heap keeps what other threads free.

`forklog bench import --base LINUX` with seeds 41 to 43, before and after, alternately, on 24 cores at a load of 28 to 32, with the store's disk in memory: medians went from 1.08–1.23 s to 0.88–1.08 s, against the baseline's 0.61–0.77 s. That is from 1.75–1.83× to 1.34–1.41×, and still a miss. The slowest single import was one of the new ones, at 1.73 s.

What is left is mostly what the baseline does not do. A client has no keys to the store, so every byte passes through a server. And about 230 ms go to committing the upload before, and afterwards to the server's reading the whole map back, to see that it names no chunk of another family.

## Bugs, and what found them

- **Folding joined neighbouring inline extents into one chunk.** That removed keys which records appended meanwhile still edited, and corrupted files. The workspace's comparison with a reference tree found it. A fold now keeps every key and length.
- **Import dropped every xattr.** It asked for the list's size with an empty buffer, as in C, and this version of `rustix` answers that with 0. The import and export round trip found it.
- **Scans were not `Send`,** because a closure over references was held across an await. Nothing inside the crate spawned one, so only a program that required `Send` showed it.
- **One bad copy from the store counted as damage.** The stand-in can flip a bit in any reply, and the simulation failed on it. A chunk is now read up to four times.
