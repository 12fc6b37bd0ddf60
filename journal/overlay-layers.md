# The layers under an overlay

## Problem

A lease [on an overlay](../docs/file-systems.md) needs a lower that shows the state from which it starts. A prototype had shown that a mount for each fork point is no faster than FUSE, since siblings of different parents then share no page and no name. It also left five things open: it freed no pin and no mount, lost extended attributes unless a flag was given, froze the writers for each git after a change, protected nothing from the collector, and was slower than FUSE in an image's first storm on a host.

## One mount for each base and namespace

The mount has a directory for the base, and one for the *delta* of each state that a live lease started from. A delta comes from the trees' Merkle diff. It has every name of each changed inode, so that hard links stay one file, and shows a moved directory whole, so that it needs no attribute. An unchanged file in a moved directory is the base's own node, and shares its pages.

This brings back what [a mount for each lease](bugs/siblings-share-an-images-waits-and-damage.md) had removed. A wait in the lower counts for all its leases, and so does damage in a layer that they have. Sixteen idle lowers are kept.

**The collector could have taken a delta.** A lease holds what it acquired only until it first rotates its upload. On FUSE it then reads nothing of that state, but an overlay reads it until the end: a removed file can still be open there. A lease on an overlay now carries that hold through its rotations. We found this by reading. Listing the delta's chunks among the unsaved ones would have cost a walk at each rotation.

## Pins

The origin of each copied-up file must stay in the kernel's cache, or the copy changes its number and loses its other links. An open descriptor does that. A request does not name its lease, so a pin lasts until all the leases that could have asked for it have ended.

One `chown -R` pins a whole image. These ways to bound the descriptors were weighed by reasoning:

| option | why not |
|---|---|
| Fail the copy at a limit | A program would get an error that Docker does not give. |
| `EXPORT_SUPPORT`, with a lookup by the host before it answers | The kernel can find an inode between its last name's end and its own, and the file then gives `ESTALE`. |
| Descriptors in flight in a socket | They count against every process of root's that lacks privileges, containers included. |
| The lease's shim keeps them | It needs the lease of each request, and a call to another process in each copy-up. |
| **Threads with descriptor tables of their own** | Chosen. Pins move there 256 at a time, so the host's own table stays small, and so does the cost of its forks. |

Any `listxattr` pins too, since it looks the same as a copy-up's. The bound is the number of files in the layers.

## Extended attributes

Overlayfs asks the lower about each file that each lease finds. FUSE caches no such answer, and stops asking only when a whole connection says that it has no attributes.

| option | outcome |
|---|---|
| Always serve them | The search below takes 3.2 to 4.5 s against 1.0 to 1.3, and the episode 8.5 to 10.2 against 5.1 to 6.8. |
| A second FUSE mount as a layer with only those files | By overlayfs's source, two lowers with the same empty UUID turn its index off, which breaks hard links. |
| **Copy the few files up before a program runs, and set their attributes** | Chosen, for up to 64 inodes and 1 MiB. Those files and the directories above them show a new ctime, as after `docker commit`. |

A tree with more, or with such a file in a git work tree, gets a second mount of its base that serves them. `trusted.overlay.*` stays in the tree and is never shown. To choose, the host reads all of a base's metadata once, which took 80 to 160 ms from an empty disk and is on the way to *ready*. That also finds a character device 0:0, which no overlay can show.

We first refused a tree that had a file named as git's hook too. But an overlay cannot keep a program from making one, so an agent could have made its own grader's fork fail. Such a file is now shown as it is.

## Git's hook needs no cut

The prototype cut the upper before each answer, and so froze the writers. The hook may name too much, though, and never too little. So it checks the index against the state from which the lease began, which siblings share, and adds each tracked path that the upper has, each below an opaque or redirected directory, and each with several links. A name that hides a lower one never leaves the upper, so a walk that races with writers misses no finished change.

The host cannot see an index being renamed into place, so it mends one when the next git starts and before each cut. It writes under a file lease, which is granted only if nobody has the file open, so no reader sees a wrong checksum or mtime.

In 40 seeds of 60 random steps over four generations, `git status` agreed with plain git after every step, and had the hook each time. [The twin](checker-scenes.md#comparing-git-with-plain-git), with its libraries and its second git, does not run on an overlay yet.

## The first storm

[`first_storm.py`](experiments/first_storm.py) forks one parent 27 ways, on a host that is pinned to 8 cores of an otherwise idle AMD EPYC with 32. It uses the `python` task, crun, the `s3` profile, a release build of `8ace7945` with [these switches](experiments/first-storm-switches.patch), and `exec --sync` for each step. Overlayfs is always warm, and has no runtime and no saves. The sides ran in turn, in three rounds, and all outputs were equal. Times are in seconds, and *ready* is that of the slowest child.

| | episode, p50 | over overlayfs | ready | search, p50 | CPU-s each |
|---|---|---|---|---|---|
| overlayfs, twice a round | 4.4–4.7, 4.0, 3.7–4.0 | | 0.66–0.90 | 0.43–0.49 | 1.1–1.4 |
| **warm** | 5.6, 4.7, 4.3 | 1.22, 1.16, 1.12 | 0.62, 0.54, 0.52 | 0.8–1.0 | 1.2–1.6 |
| … without the hook | 5.8, 6.0, 5.5 | 1.28, 1.48, 1.45 | 1.26, 1.24, 1.28 | 0.9–1.0 | 1.6–1.7 |
| bytes only in the store, no cure | 7.8, 8.0, 6.2 | 1.72, 2.00, 1.62 | 1.14, 1.12, 0.91 | 2.0–2.5 | 1.5–2.0 |
| … holding followers | 7.2, 6.6, 7.1 | 1.58, 1.64, 1.85 | 0.85, 0.91, 0.92 | 2.1–2.2 | 1.6–1.8 |
| … filling | 6.4, 5.5, 5.5 | 1.40, 1.35, 1.43 | 1.06, 1.09, 0.96 | 1.0–1.1 | 1.5–1.7 |
| … **both** | 7.4, 5.4, 5.5 | 1.62, 1.33, 1.43 | 0.99, 0.84, 0.84 | 0.9–1.3 | 1.5–2.0 |
| … both, and three threads for the lower | 5.9, 9.2 | 1.47, 2.42 | 0.89, 1.53 | 1.0, 2.1 | 1.6, 2.1 |
| both, with the bytes on the host's disk | 6.8, 5.1, 5.5 | 1.49, 1.26, 1.45 | 0.91, 0.88, 0.90 | 1.0–1.3 | 1.4–1.8 |
| FUSE, bytes only in the store | 8.0, 7.4, 7.1 | 1.75, 1.85, 1.86 | 0.70, 0.64, 0.67 | 2.8–3.3 | 2.3–2.5 |
| FUSE, warm | 7.1, 6.5 | 1.77, 1.71 | 0.40, 0.37 | 2.7–2.9 | 2.1–2.2 |

The first round ran out of time before its last two sides. In the third, the machine's cores waited 15 s for their own host, which may explain the 9.2.

- **Filling** lists the image's working directory through the mount and has the kernel read its small files, up to 100,000 names and 256 MiB. It was done 0.5 to 0.7 s after the layers were, about when the searches began, and 1.3 s in the disturbed run. It brings the search to its warm time. It asks the mount only for what is in memory already, so it excuses no lease's time.
- **Holding followers** makes a thread wait 20 ms if it repeats another's walk. Its gain here is within the noise, since `git grep` lists nothing. It stays for walks that the fill does not cover: in the prototype it took `grep -r` from 2.7–4.4 s to 0.5–0.7.
- **More threads** gained nothing.

## What stands in the way

[A later entry](overlay-speed.md) explains the wait before *ready* and the slow search, and cures the first.

**Both goals are missed.** A first storm takes 1.3 to 1.6 times overlayfs's time, against a goal of 1.2. Warm, the slowest child is ready in 0.65 to 0.8 of overlayfs's time, against a half, and later than on FUSE.

- The cores are the limit. Overlayfs's own CPU time, spread over 8 cores, is 3.8 to 4.9 s, and each episode's time follows its CPU time. A first storm costs 3 to 11 CPU-s more than a warm one. With the bytes on the host's disk it is hardly faster, so the store is not the cause.
- Of the 0.7 to 1.2 s that a first storm adds in the two steady rounds, 0.3 comes before *ready*, and 0.25 to 0.65 is in loading libraries, which lie outside the working directory and are not filled. Filling the files that the parent read would cover those.
- The median child is ready within 10 ms of the slowest, so the end of that step waits for something common. We suspect the save. On FUSE the mount refuses `git status` its lock and the step saves nothing, but an overlay cannot, and `.git` gets a new time. We have not timed the step's parts.
- Even warm, the search takes twice overlayfs's time, where other steps add 0.1 s. We have not found why.
- Not measured: the Linux tree, a delta of many thousands of files, and an image with millions of files, whose survey would delay its first lease.
