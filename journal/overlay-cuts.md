# An overlay's cuts, gate and disk

This entry covers how a lease runs on overlayfs, and how it is saved. Others cover [its layers](overlay-layers.md), [how its upper is read](reading-an-upper.md), and [the attempts that came before](overlay-data-path.md). [The manual](../docs/file-systems.md) says what users see. Since 0.9 a host also [counts some system calls](overlay-unmarked-calls.md), which replaces the rules here for asynchronous I/O and for moving mappings.

## Problem

Running tools is most of a rollout. On a FUSE mount for each lease, an episode took 1.5 to 1.8 times as long as on overlayfs, and a child held 166 MB against about 20. Every path lookup and every write is a round trip to the host, and siblings share no cached page. A prototype showed that such a mount cannot get below 1.4.

Two earlier overlays failed: a FUSE upper breaks hard links, and nothing could block an `fsync` exactly. [Output gates](output-gates.md) remove the second need. The host only has to learn, before it lets anything out, that a sync may have been called.

```text
overlayfs (index=on, redirect_dir=on, metacopy=off, xino=on), mounted by the lease's shim
 ├ upper: an ext4 of the lease's own, with no journal, on a loop device over an unnamed sparse file
 └ lower: the fork's delta and the base, in one read-only FUSE mount for each base and namespace
```

Both data paths implement `Mounted`, which already had `capture`, `report_syncs` and `health`. An overlay lease keeps a FUSE mount that shows no file, so the shim asks for saves and for health in one way on both.

## Which upper

The figures of this table are a prototype's.

| upper | verdict |
|---|---|
| a plain directory | cannot be frozen or limited by itself |
| btrfs snapshots | 100 of 100 were torn, and one took up to 4.9 s beside 200 busy leases |
| decoding the blocks written to a disk | best for large files, but needs a FUSE file under each disk |
| **an ext4 for each lease** | chosen. It freezes alone, in 84–92 ms beside 1 or 200 others, and is its own quota |

The loop device uses direct I/O. Without it, each page that ext4 cleans dirties one of the backing file's, and Linux 6.12 killed a writer in a cgroup of 64 MiB.

## Getting an instant

A save must be the files at one instant, and changes are found by ctime. `FIFREEZE` gives an instant at any time. But it waits for three RCU grace periods with writers stopped, and writes everything that is dirty to a disk that nobody will read.

| when to skip the freeze | verdict |
|---|---|
| the container has no process, and calls to the shim are held back | the prototype's. Every tmux, language server or daemon then costs a freeze for each save. It also needs every writer in the shim to take a lock |
| a second scan finds no ctime moved | unsound alone. It saw 0 of 20 stores to a dirty mapped page, and missed a long `write` in flight 9 times in 10 |
| … and no changed file is open for writing, tested with `F_SETLEASE` | exact, but while the lease is held an `open` with `O_NONBLOCK` fails, which is how `touch` opens. Rejected by reading the kernel's source |
| stopping the container with the cgroup freezer | an earlier prototype's programs saw `EINTR` from `epoll_wait`, and short writes to pipes |
| … a second scan, and every thread asleep outside a write | landed first. It needs three files of `/proc` for each thread, and any busy loop forces a freeze |
| **… a second scan, each changed inode's lock taken before it is read, and no shared writable mapping** | chosen |

The last rule is right for this reason. The cut waits for the next tick of the clock that stamps files. A call that was stamped earlier holds its inode's lock until it ends, so taking that lock outwaits it. Removing an attribute that cannot exist takes the lock and changes nothing. A call that is stamped later moves a ctime, which the second scan sees, and the cut then freezes. Only stores to mapped pages and asynchronous I/O escape both, and both show in `/proc/PID/maps`.

Two traps lie there. A mapping that is read-only now can be made writable by `mprotect` with no fault, so what counts is how its file was opened. And the list of mappings is read in pieces, so it must read the same twice. A program that moves a dirty mapping back and forth in step with both readings could still hide it, and would lose only its own stores.

[`overlay-cuts.py`](experiments/overlay-cuts.py) times `sync` of one changed file, 15 times, with the two file systems in turn. It ran once for each rule, on debug builds, the `s3` profile and a machine with a load of about 100, so compare within a row. Each cell has p50 and the worst, in ms.

| beside | FUSE | overlay, threads asleep | FUSE | overlay, inodes' locks |
|---|---|---|---|---|
| no process | 77, 126 | 85, 129 | 76, 163 | 95, 149 |
| a sleeping one | 70, 89 | 72, 95 | 67, 97 | 76, 138 |
| a busy loop | 61, 85 | **182, 203** | 77, 128 | **78, 132** |
| a busy writer | 73, 106 | 180, 232 | 73, 294 | 187, 584 |

The floor is FUSE's time, which is one commit. The first three rows are now within 1.3 times that. A busy writer's cut is at 2.5 times, and the 110 ms between them is the freeze. Such a cut also reads the upper twice, since the reading without a freeze does not stop at the first new ctime.

A background save waits for a moment at which no thread is running, and for about 10 s at most, so a command that writes for 5 s is never frozen unasked. After a freeze, writers run for as long as it stopped them before the next can begin.

**Nothing waits for the store in a freeze,** since reading the upper and applying it are two steps. One case is left: `FIFREEZE` itself [waits for a call in flight](bugs/overlay-freeze-waits-for-the-store.md), which may wait for the store.

## The gate

Before each output, the host reads the loop device's count of written sectors. If that has moved, the output waits for a save. A test makes nine kinds of sync call, and finds each saved when its outcome arrives.

- **A cut's own writes look like sync calls.** They are counted as covered by the save that is under way, or each cut would need a second.
- **A thaw writes the superblock.** Counted as a sync, it would make each output of a busy command cause a freeze, and each freeze hold the next output. So its eight sectors are expected, and the expectation is dropped if they do not come.
- **A copy-up syncs its copy,** and so counts too. Mounting as `volatile` would avoid that, but would also hide the programs' own calls.

## A disk that loses a write

If the host's disk is full, ext4's write-back fails. The page is then clean, and reads as zeroes once it is evicted. A cut would save those.

| way to find out | verdict |
|---|---|
| reserve the whole disk | 64 GiB for each lease |
| `syncfs` before each cut | reports the error, but writes everything |
| `data_err=abort` | needs a journal |
| **`fsync` of a second, empty overlay on the same disk, mounted as `volatile`** | chosen. By overlayfs's documentation it writes nothing, and fails for good once any write-back of its upper file system has |

`sync_file_range` past the device's end does the same for ext4's own records. Both run after each cut's reading and before each output, and a failure ends the lease. A failed direct write is told only to its writer, so the lease also ends if its disk was written [while the host was short of room](bugs/overlay-blames-a-direct-write-for-a-full-host.md).

## Deaths

A frozen disk stays frozen when its freezer dies. Its writers cannot be killed, and its loop device is never freed. So the shim thaws when its host has gone, and a new host thaws whatever carries the tag of its mount directory. A killed shim's successor mounts the same upper again.

A program can hold an inode's lock while it waits for the host to serve the lower. A host thread that waits for that lock would keep a killed host's FUSE devices open for ever, so cuts run on a thread with a descriptor table of its own.

The host keeps the overlay's top directory open. The shim's exit would otherwise unmount it, and write all that is dirty before the pause could go on.

## Fork to ready

A profile of 27 children that start at once, with a release build on FUSE under crun and a busy machine of 32 cores, put half of all CPU in the host's own process. crun took 28%, and the shims 15%. The host's largest item was `smp_call_function_many_cond`, at 12% of all samples, with more in waits for its `mmap_lock`. Both come from starting and ending threads. Each mount started eight to see whether there was room for them, and about five more for its self-calls.

| change | by count, for 27 children |
|---|---|
| mounts that are ordered together share one check for room | 34 threads in place of 216 |
| a self-call's thread waits 250 ms for the next call | at most as many threads as calls overlap, in place of about 140 |
| a disk is made while the acquire commits, as a blank mount is | its 10 ms are off the path of the grant |

**No gain in time has been shown.** On debug builds the host's CPU for such a storm and its pauses went from 1.57–1.68 s to 1.47–1.58 s, in three runs each, between builds that also differ in other commits. The median child was ready after 0.86–1.16 s before, and 1.49–2.63 s after. But a test suite ran beside the second series only, so that compares nothing. It needs a quiet machine, and the three changes apart.

Two more steps were not built. A shim could be started, and enter its view, before its lease is known, which would take at most its 15% off the path. Starting the runtime ahead needs a container that gets its root later. Sharing one empty mount among a shim's covers would save little on a machine with one host, where there is one cover.

[The layers' entry](overlay-layers.md) has fork-to-ready on a quiet machine, where the overlay is later than FUSE. That was measured when any running thread forced a freeze. Freezes that wait for the same grace periods end together, which may be why all children were ready at the same moment.

## What is next

1. An upgrade in place is refused while a host has such a lease. `Upper` can hand its state over already, and the shared lower cannot.
2. [The conditions for making it the default](overlay-conditions.md) are not all met.
3. The packaged unit's `CPUWeight` helps only where containers lie beside the host. In the prototype it cut the p90 stall among 27 pips from 3 s to 0.3 s. It has not been measured again, and crun puts its cgroups at the top, where the weight does not reach.
4. A busy writer still pays a whole freeze for each save that it causes, and each copy-up causes one. Telling copy-ups from sync calls would remove most of those.
