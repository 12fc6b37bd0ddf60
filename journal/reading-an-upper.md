# Reading an overlay's upper layer

## The problem

On [an overlay](overlay-data-path.md) programs write to an ext4 of their own, and the host hears of nothing.
Each save must find what has changed there, and turn it into the records that FUSE would have made. A
prototype did that by ctime and was exact. But it compared with the tree and wrote to the workspace while the
disk was frozen, so an outage of the store would have held writers unkillably. It trusted the clock, and held a
whole cut in memory. A save took 107 to 178 ms among 50,000 inodes, and 400 to 460 ms for 4 KiB in 1 GiB.

## Two steps

`Upper::read` touches only local disks, and changes nothing, so a cut can try it without a freeze and drop it.
`Upper::apply` comes after the thaw, and may wait for the store. What lies between them is the *spool*: 2 MiB in
memory, and the rest in a file.

| what needed the tree during the freeze | what replaced it |
|---|---|
| an id for each new inode | The read counts them. The first apply finds a range of 2^40 ids that the tree does not use |
| comparing a copy-up with its origin | The apply compares, page by page, and writes anyway if the old bytes take over 50 ms to get |
| room in the host's budget | Only the apply waits for it |

We considered reading straight from the upper when no process is alive, with no spool. A background save of a
large install would then hold the next command back for the whole upload. The spool costs one more copy of each new byte.

## When a ctime proves nothing

The prototype waited for the kernel's clock to tick before it let writers go on, and had no answer to a clock that
is set back. One rule now covers both, with no wait: an inode is read again if its ctime lies between the coarse clock
at the last cut and the exact clock now. A `timerfd` with `TFD_TIMER_CANCEL_ON_SET` tells when the clock has been set, and
then everything is read again, once.

- Comparing the clock with a monotonic one misses a step back that a step forward has undone.
- Distrusting every ctime that lies in the future would rehash those files at each save, for as long as the step was.

No test sets the machine's clock, so the `timerfd` itself is untested. The rule has unit tests.

## What each change gains

`cargo run --release -p forklog-workspace --example cuts`, on a 32-core machine at a load of 70, with the store in
memory. Times are in ms, over three cuts or else one. The machine was busy, so compare the CPU.

| | walk and `stat` | now | by |
|---|---|---|---|
| a read, 1 file changed among 52,500 | 195–326 (CPU 181–243) | 16–46 (14–53) | the inode tables |
| a test for changes among them | 214–284 (203–211) | 12–57 (12–48) | the same |
| a read, 4 KiB changed in its own 1 GiB | 340–696 (276–503) | 193–245 (552–935) | eight threads |
| a read and apply, 4 KiB changed in an inherited 1 GiB | 3,301 (2,145) | 156 (834) | the chunks' hashes, and the threads |
| a read and apply, 52,500 new inodes | 3,118 (2,680) | 3,092 (2,681) | |
| a read and apply, 1 file in a small upper | 0.3–0.5 | 0.3–0.5 | |

**The inode tables.** Ext4 copies an inode into its table's block at every change, and those blocks are the
device's cached pages. So a plain read of the loop device gives every ctime, with no sync. A cut without a freeze
looks three times, so it gains threefold. Only inodes that have moved are then opened, by handle. The limit is
copying 13 MB, about 2 ms. The rest is a map with a node for each few inodes.

**The chunks' hashes.** Overlayfs copies all of a file for one changed byte. The tree has a hash of each chunk, so the
read hashes the copy at the same boundaries, and spools only what differs. It needs the list of chunks, for which it may
not wait. So a read that meets a new copy of 16 MiB or more asks for the list, and is done again.

- Reading the lower's file could wait for the store inside the freeze.
- Asking the runtime from the reading thread is unsafe, since that thread has a descriptor table of its own.

**Threads** halve the time and double the CPU, since they compete for memory. They stay because a frozen read stops writers.

**A large file is still far from its limit.** 4 KiB should cost a millisecond, and costs a pass over the file. A faster
hash cannot close that: XXH3 has replaced BLAKE3 already. Only a list of written blocks can, from `dm-era` or `ublk` under the
disk. Dirty pages (`cachestat`) would tell only until the first `fsync`, and databases call that all the time. These three are reasoned, not tried.

## Memory

A cut is whole only at its end, so no save can make room in the middle of one, and a million new files would have held
a gigabyte. When the host's budget is used up, what has come so far is now folded into a stored tree that no record names.
The cut is then saved as one new root.

What the host remembers of an upper is in no budget: by the sizes of the types, about 250 bytes an inode and 32 bytes for each 64 KiB.
The disk bounds both. Hard links take no inode, so a lease ends once it has twice as many names as its quota of inodes.

## How we know that it is exact

| test | what it compares |
|---|---|
| `tests/reference/overlay` of the workspace's crate | Every cut of random operations on a real overlay with what the kernel shows, through generations, and frozen among busy threads. `OVERLAY_SEEDS` runs more |
| `scenarios/overlay/test_twin.py` | A container with a plain directory, its export, its forks and its commits, through kills and evictions, changing between overlay and FUSE. `TWIN_SEEDS` runs more |

The second found a fault that the first could not. Root's new files in an image were stored as the mount owner's, and not
with the number 0. Both look the same in a container, but what siblings on the two paths had made alike then conflicted.

It also showed a difference that stays. A file that has an xattr is copied up as the overlay is mounted, so its ctime,
and those of the directories above it, are not the parent's.

## Next

- New inodes cost 50 µs each on a busy machine, on one thread, and most of an install's save. Read directories in
  parallel, and apply a small new file as one change instead of four.
- Overlap the spool's reading with the upload. They take turns now.
- An overlay's times are the host's own. FUSE holds them to 15 minutes ahead of the servers'.
