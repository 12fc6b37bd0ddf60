# Saving and upload-ahead

A PUT takes 30 ms and a connection carries 90 MiB/s, so a sync is cheap only if little is left to do. All figures are under the `s3` profile, on a 32-core machine whose load was between 30 and 110.

## Three sizes of save

| the change | record | round trips |
|---|---|---|
| up to 48 KiB of data | edits with the data inline | the commit |
| more data, few files | edits that name chunks | PUTs, then the commit |
| more than 64 KiB of edits, or no room in the tail | a new root | PUTs, then the commit |

A chunk has its address before it is stored, so the tree is folded while the data is still in flight, and one wait covers both. The tail is folded in the background at half its limit, so that small saves never find it full. A 4 KiB write and `fsync` took 1.14 times a bare PUT at p50, and 1.36 times at p99 (`forklog bench sync`).

## When data goes ahead

The first idea was to commit more often. But each commit folds the tree and flushes mapped pages, and a sync then waits behind one. So data is uploaded on its own, and named later.

Sync after 50 MB in 2,000 files written at full speed, eight samples each, with the threshold changed and nothing else:

| upload after every | median | worst | PUTs for 200 MB |
|---|---|---|---|
| never | 340 ms | 811 ms | 97 to 120 |
| 12 MiB | 202 ms | 492 ms | 97 to 104 |
| **3 MiB** | 147 ms | 380 ms | 115 to 122 |
| 1 MiB | 161 ms | 301 ms | 137 to 143 |

The counts include the cluster's start. A first run of this comparison was wrong: it wrote the same bytes in every round, and the writer reuses its own recent chunks. Of a sync of 120 ms, about 30 go on flattening and folding, 45 on the PUTs and 35 on the commit.

Beside the archive baseline that is a tie: 207 against 248 ms in one run of `forklog bench sync`, and 123 against 118 ms at full scale. The archive needs no commit, and packs on all cores, while flattening and folding use one.

A file that is deleted before its turn is never uploaded. Not built: uploading whenever the writer idles. It could take one PUT off a sync, but would make a pack of every object file of a build.

## A million entries in one directory

Entries are in hash order, so two seconds of new names touch every leaf, and each background save rewrote the whole directory. A save that nobody waits for now comes no sooner than ten times as long as the last fold took, up to 8 s.

| `forklog bench growth --scale full --case directory` | stored | each quarter |
|---|---|---|
| every 2 s (commit e29af14) | 1,499 MiB | 65, 97, 114, 109 s |
| resting | 123 MiB | 16, 11, 34, 27 s |

The load differed between the runs and within them, so only the bytes can be compared. The last quarter took 1.7 times the first in both, which misses the benchmark's 1.5; a later run of the resting version took 22, 14, 20 and 25 s, which meets it. Past the cap of 8 s the bytes grow with the square of the size again; curing that needs a second level of unfolded edits in the stored format. Two million files in directories of a thousand were linear (113, 110, 97, 115 s) and stored 157 MiB.

## Reading a large file back

The host's cache guesses from misses, so a cold sequential read stalled once for each batch of guesses. The workspace knows the file's extents, and now fetches up to four times what a reader has read in sequence, at most 128 MiB. Alternating runs on 1.5 GiB from an empty host: 209 and 252 MB/s without (commit 9cdee18), 509 and 560 MB/s with.
