# The memory budget

One session can write 16 GB or half a million files while the store is slow or away, beside a thousand others. Unsaved changes must stay bounded, and the others must not notice.

| | one heavy writer gets | a newcomer beside heavy writers |
|---|---|---|
| a fixed share for each mount | a thousandth, so uploads cannot overlap | has room |
| one pool, first come first served | everything | waits for the store |
| equal shares among active writers | everything, until another appears | waits until the first has drained |
| take more only while holding less than is free (chosen) | half | has room: `n` writers leave `1 / (n + 1)` free |

Only the last was built. It is the dynamic threshold that network switches use for shared buffers, and needs two counters and no list of writers. Each session may also hold 64 KiB however full the host is.

Data is charged from the write until its pack is stored, and comes free with no commit, so an unlinked file can be larger than the budget. Metadata is charged by an estimate for each key, and comes free at a commit. Spilling to the cache disk was not built: it would only move the limit, and that disk may be full or wrong.

## The deadlock with mapped pages

A cut first has the kernel write back dirty pages. Those writes need memory, and metadata comes free only after the cut. So during that flush, a change to a file's contents waits only for the session's own uploads.

The first version let every change through during a flush, up to a cap on metadata. A program making files reached the cap, the flush then waited for it, and the cut for the flush. The test `flushing_mapped_pages_never_waits_for_the_cut_that_it_holds_up` found that. Now changes to names and xattrs keep to the budget, since they hold no page, and the others have no such cap.

## Measured

The host's anonymous memory at its peak, with the default 512 MiB for unsaved changes and 768 MiB of caches, on a heavily shared machine (`forklog bench growth --scale full`):

| | writer | reader on another host | a neighbour's `fsync`, p50 before and during |
|---|---|---|---|
| a million entries in a directory | 1,006 MiB | 412 MiB | 38, 38 ms |
| two million files | 897 MiB | 1,207 MiB | 37, 42 ms |
| a file of 16 GiB | 1,848 MiB | 1,403 MiB | 41, 47 ms |

In a five-minute outage under a 700 MiB file and 60,000 small ones, the host held 523 MiB after one minute and 577 MiB at the end. No program saw an error, and all had finished 5 s after the store came back.

The guess that a host takes the sum of its settings was wrong: a reader with nothing unsaved took 1.4 GiB, after 1.5 GiB of reading and after 16 GiB alike. Switching off the allocator's huge pages brought that to 0.95 GiB. Having it return memory at once changed nothing.

## What no save frees

Sixty programs, each with a thousand open `O_TMPFILE`s that carried a 60 KB xattr, took a host past 2.5 GiB. Only the pieces of such files had a cap, and that was for each workspace. We then went through everything else that a program can make a host keep.

| what | was | now |
|---|---|---|
| open files with no name | xattrs and the files themselves unbounded | a budget of their own |
| the saved tree under such a file | each pinned a whole tail, and the nodes that its xattrs were slices of | it copies only its own keys |
| a file cut short a byte at a time | one piece for each truncation | a hole reaches to the end of all files, so they merge |
| the bodies of waiting writes | 1 MiB for each thread | a budget of their own |
| the upload queue, and waiters for a save | dead entries stayed until a commit | swept whenever the vector is full |
| threads for seeks and evictions | two for each calling thread, from a pool that all mounts need | one at a time for each mount |

Charging these to the budget for unsaved changes was the obvious choice, and wrong: a writer there waits for a save, which would never help. So they are refused. Every removal makes an orphan until the kernel forgets it, so a change first waits 1 s for room. `rm` of 60,000 files never met the limit.

For waiting writes we would rather have stopped reading the mount's requests. But a flush's write-backs share that queue, so a cut would wait behind the writes that wait for it. A short write would let us drop most of a body, and silently corrupt the files of programs that do not check. `ENOMEM` past 512 MiB is loud, and takes over 500 threads.

The estimates are cautious. The host's resident memory grew by about 1.6 KB for an empty open file and 2.9 KB for one with a byte, against 4.6 and 5.1 KB charged. 262,000 ranges of 200 bytes were charged 128 MiB, and the host grew by 169 MiB, caches included.

Write-backs are not charged, since the kernel limits a mount's dirty pages and a refusal would end the lease.

## Descriptors

Mounts used to take descriptors until none was left, and a save needs one for each connection. Counting them costs a listing of `/proc`. But a new descriptor has the lowest free number, so one probe shows whether mounts have reached the part that is reserved.
