# Overlayfs as the data path for containers

**The problem.** On a full host a forked episode takes 1.65 to 1.8 times as long as on overlayfs, and a child holds 138 MB against 18. Each lease has a FUSE mount of its own, so siblings share no cached page or name. By [the roofline](figures-on-separate-machines.md) that design cannot get below about 1.4.

**Where it stands.** A sealed session can have an overlay with an ext4 upper of its own, behind `--file-system overlay`. Three entries have that design: [its cuts, gate and disk](overlay-cuts.md), [its layers](overlay-layers.md), and [how its upper is read](reading-an-upper.md). [Another](overlay-speed.md) has its speed. It is [off by default](overlay-conditions.md), since it is slower than FUSE for databases, and costs a busy writer a freeze for each save. This entry has the attempts that came before. One is kept as a patch. It is right after kills, but breaks hard links.

## The prototypes

Both put overlayfs over one read-only FUSE mount that all of a host's leases of a base share. They differ in the upper layer. The figures are for 27 children on eight cores, three runs each, with no runc, server or upload in either prototype.

| | Django's episode, p50, s | MB a child | `tar x` alone, s |
|---|---|---|---|
| plain overlayfs | 6.5–6.9 | 13 | 0.58–0.66 |
| release 0.5 | 8.4–11.5 | 133–135 | 6.1–6.7 |
| the *hybrid*: today's mount as the upper | 5.5–6.8 | 14 | 6.3–8.4 |
| an ext4 upper on a loop device, whose written blocks show what changed | 5.8–6.3 | 14 | 0.87–1.00 |

So the shared lower gives all of an episode's gain, and only a local upper speeds up writing.

What they taught:

- A cgroup freezer is not invisible. It gave `epoll_wait` an `EINTR`, and cut a blocking write to a pipe short. `FIFREEZE` did neither, but holds writers for 65 to 140 ms.
- A cut that neither finds every thread asleep nor freezes was torn 266 times in 1,167. With both rules none of 1,501 was.
- Stacking parents' upper layers gave 11 of 1,811 hard-linked files the wrong bytes.
- An inherited file of 1 GiB is copied whole at its first write, which takes up to a second, and its first save five.
- Two leases that wait in one lookup of a stalled lower both outlive `SIGKILL`.

## The attempt that did not merge

The hybrid was then built behind `--file-system overlay`, as part of [work that was lost](unmerged-work.md). An episode took 1.10 to 1.15 times as long as on overlayfs, a child was ready in 0.67 to 0.70 of the time, and held 31 to 33 MB. Installing packages took about twice the CPU.

It stayed off by default. The history checker found 4 breaches in 154,157 operations, all after a program was killed. An overlay makes one change to a name out of several calls to its upper layer, and on FUSE a kill can stop it between two of them.

## The hybrid with a computed upper layer

[`experiments/hybrid-overlay.patch`](experiments/hybrid-overlay.patch) puts each session of an image on an overlay, if its host has `--overlay-images`. The lower layer is the family's base, so leases of different parents share it.

### Kills

In `request_wait_answer`, the kernel drops any request of a killed task that the daemon has not yet read. A daemon cannot prevent that. So the merged view must equal the workspace after every prefix of overlayfs's calls. Two rules give that.

1. **The upper layer is computed, and not kept.** It shows the inodes that the base lacks, and a growing set of *raised* ones. It shows a whiteout wherever a directory lacks a name that it had in the base. A directory's `opaque` and `redirect` attributes follow from where it was in the base.
2. **The work directory is only scratch memory.** In each of overlayfs's sequences, one call at most changes the workspace, in one transaction.

| what a program does | the call that counts | what the workspace does |
|---|---|---|
| first writes to a file of the base | the copy's link or rename into place | Nothing. The inode is raised, and the copy is thrown away |
| removes a name of the base | the whiteout's rename onto it | `unlink` or `rmdir` |
| removes a directory that holds whiteouts | the same, after a swap with an empty directory that changes nothing | `rmdir` |
| makes a name that the base had | the new file's rename onto the whiteout | `make` or `link` |
| renames | the rename that leaves a whiteout, or swaps with one | a plain `rename` |

A killed task's failed *reads* matter too, since other tasks use what it has cached. Overlayfs takes a directory whose `opaque` it could not read for a merged one, which would bring removed files back. It does fail if it cannot read `redirect`. So each opaque directory also has a redirect that leads nowhere.

A lease starts with these raised: whatever differs from the base, files with several names or with extended attributes, `.git` and its index, and the directories above them all.

### Results

These are from one run of the patch's tests on Linux 7.3, with a debug build on a busy machine. The source that was read is 6.12's.

| trial | result |
|---|---|
| 45,907 random operations in eight processes at once, with 9,600 kills | At each of eight checks, the container, its export and its fork were alike. |
| 18,000 random operations on both data paths, through three forks and three upgrades in place | Every error and every file was the same. |
| 100 kills of a program that lists a directory, beside another that is listing it | No name was lost. We had expected some to be, since `ovl_cache_update` hides a name whose lookup has failed, in a listing that openers share. No such failure was logged, so the trial may not reach it. |
| `ln a b; ls b; rm a; cat b` | **`Stale file handle`** |

The first two trials pass only with hard links left out.

### Hard links

An overlay's inode keeps the upper entry by which it was first found, and revalidates that entry whichever name is used. FUSE expires an entry when it is unlinked. Revalidation then looks up the name that has gone, and overlayfs turns the miss into `ESTALE`, for every other name of the file.

This is no fault of the patch. The same four commands fail on an overlay whose upper directory is in an ordinary forklog mount, and succeed if it is on the local disk. [The earlier experiment](shared-pages.md) removed hard links before each comparison, and did not report it.

| way round | why not |
|---|---|
| Answer the revalidation as if the name were still there. | It is the same request as a true lookup, which must find nothing. |
| Tell the two apart by their credentials. | Overlayfs uses the mounter's for the revalidations in a listing, and the creator's for the lookup before a create. |
| Tell them apart by the caller's kernel stack. | Once the name is made again, two entries revalidate with the same request and need different answers. |
| Refuse `link`. | Package managers use it, and images come with hard links. |

These were rejected from the source, and not built.

### Decision

The hybrid is not offered, even as an option. It needs a kernel that does not revalidate an unlinked upper entry, or an upper layer that is not FUSE.

Its speed and memory were not measured, and the history checker was not run on it. Its way of showing git's hook, which chooses a file's contents at `open`, is written but untested. The choice for each session, a read-only path on the host, and refusals for `enter` and gVisor were not built.
