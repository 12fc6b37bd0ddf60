# Fetching ahead

On a cold host each child reads some 1,000 files, one at a time, and each miss costs about 40 ms.
In that time a 10 Gbit/s link could move 40 blocks, so guessing pays even when it is mostly wrong.
But a lone sandbox reads 4 to 13% of its image, and should not fetch all of it.

`cargo run -p forklog-cache --example read_ahead` runs the real cache on a simulated clock, where
computing takes no time, over a 507 MB base. Each time is the slowest reader's, for one seed, and
includes 0.3 s that stands for `git status`.

| policy | storm, different files | storm, same files in the same order | light reader | whole base in order |
|---|---|---|---|---|
| on demand only | 1.14 s | 14.70 s | 1.28 s, 30 MB | 20.25 s |
| misses double up to 4 blocks | 1.12 s | 4.78 s | 0.65 s, 37 MB | 5.95 s |
| up to 32 blocks | 1.12 s | 1.45 s | 0.59 s, 73 MB | 1.69 s |
| up to 128 blocks | 1.12 s | 1.36 s | 0.59 s, 73 MB | 1.25 s |
| up to 32, and fetching as sessions arrive (kept) | 0.62 s | 0.65 s | | |

A storm is 28 children on each of 4 hosts. The last row changes nothing for a lone session on a
bare base.

**A wrong guess.** Escalating on misses was expected to win the storm. It does nothing for
children that read different files: 28 of them missing at once are already a parallel fetch, and
nearly fill the link. It matters when they read the same files, because then they all wait for one
block at a time, and for a single reader.

**What helps every storm is starting earlier.** A host needs 684 MB, which is 0.55 s of its link,
and the link was idle during `git status`. The number of sessions that arrive on one base says how
much of it will be read, so from the third on each brings another eighth. This uses nothing but
arrivals, and leaves the storm within 0.1 s of the link's limit.

128 blocks a miss gains little over 32, and lets one stray miss cost 140 MB, so 32 was kept.

## Bounding the waste

The light reader fetches 73 MB to read from 30, which is 14% of the base. The dangerous case is
random reading of data much larger than the cache, where every miss would fetch 32 blocks and evict
them unread. So an upload's guesses are remembered until they are read, and guessing stops when the
unread ones reach half the cache or 1.1 GB. A sequential reader uses up its guesses, and is never
stopped.

Guesses need to know which packs exist. A listing would say, but costs as much as 12 GETs for each
host. A root is written last, so the highest pack number seen so far serves instead. A pack's
length is not known, so a short pack can cost three requests that return nothing.

## Decoding ahead

With a large file already on the host's disk, reading it still took ten times as long as on ext4. The
kernel keeps two reads of 256 KiB in flight, and each waited for its chunks to be read, checked and
decompressed. A larger window in the kernel had [gained nothing](fuse-latency.md#first-reads).

| `cksum` of 1 GiB in a fresh mount, 8 cores | seconds | reads that had to wait, of 4,097 |
|---|---|---|
| before | 1.24 | 4,089 |
| decode 4 MiB ahead, into the chunk cache | 0.80–0.82 | 2,462–3,513 |
| and decode in place, and keep 15% of the cache for new chunks | 0.46–0.48 | 2–3 |
| the same file again, from the kernel's cache | 0.31–0.33 | |
| ext4, from the kernel's cache | 0.11–0.25 | |

The second row surprised us. The cache kept only 3% of its room for chunks that had not been read
twice, so many were evicted between being decoded and being read. What remains is mostly the reader's
own time in the kernel.

## Since then

Fetching a whole base as sessions arrive did worse on real images than in this model, where computing is
free. It is now only the fallback for [the parent's working set](working-sets.md).
