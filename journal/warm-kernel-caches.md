# Warm kernel caches

[One thread for each mount](one-thread-for-each-mount.md) has since replaced crawls and spare mounts.

## Problem

Each child of a storm runs `git status` in a new mount, where the kernel knows no name. With 79,000 files that is 79,000 round trips.

Unless a row says otherwise, figures are for the Linux 6.1 source on a 32-core virtual machine that other work shared, so compare them only side by side. Commit `9dc8632` has switches for the first table's rows.

## Designs

One mount, `git status` with the untracked scan cut short by a top-level ignore rule:

| Design | Wall | CPU, daemon + git |
|---|---|---|
| ext4 | 0.09 s | 0.26 s |
| Nothing done (each request then woke a thread) | 1.5 s | 16.3 s |
| Crawl, threads placed by the scheduler | 2.6–2.9 s | 2.5–2.8 s |
| **Crawl, both threads on one core** | 1.0 s | 1.4 s |
| **Spare mount** | 0.10 s | 0.33 s, after 0.7 s spent ahead |

Both are kept: a spare when there is one, and else a crawl. Neither knows anything of git.

### The crawl

A listing with attributes teaches the kernel a whole directory. A walk is 1,024 round trips for names with no pause, or 128 if the base's other sessions walked. Three things make the crawl pay:

- The crawler and the thread that answers it share a core.
- The walker's requests are held until the crawl reaches their directory. Otherwise git's 20 threads do the slow work anyway. They cannot be held longer: a listing waits for any of its names that is being looked up.
- The crawler also asks what the walker would ask next. A listing makes the kernel doubt a directory's access time, so it calls `stat`. It looks up names that sessions missed in hundreds of directories, which is how `.gitignore` is learned.

We expected 0.2 s. The kernel alone takes about 7 µs an entry, mostly in cache misses, and 5 µs more to free it.

### Spares

A spare shows the base, read-only, and only to the crawler. Then it answers nothing at all, so no old answer can be on its way when it is retargeted. Every cached fact stands on a key of the tree, so invalidating the keys that differ is exact. Spares of a recent session would differ less, but would put one session's names in another's mount, and their tree could be collected. A base outlives every grant that names it, and a ready spare reads nothing more.

The test makes up to 200 random changes and compares a retargeted spare with a fresh mount, name by name and listing by listing. It fails if names, inodes or only pages are left out of the invalidation. At first it missed the last, because a new mtime also drops a listing; it now adds names to directories that keep their mtime.

At first any mount put the making of spares off for a second, to keep out of a storm's way. A host that resumed a session every second therefore never had one, and `git status` in `bench tools` took 8× ext4's time. Each mount now adds 50 ms to the delay, up to a second, and that row is 1.4 to 2.3×.

Preloading popular pages was not built: the shared part of a working set is a few hundred reads, against 0.3 s for git.

Reading a listing's inodes in their own order, in larger batches, did not cut the daemon's 0.2 s a crawl, and was dropped.

### Git's `fsmonitor` hook: not kept

A hook could tell git what changed, so that it looks at nothing else. Its best case is a hook that always says "nothing". In a fresh mount with no spares, on 8 quiet cores, three runs each:

| `git status` | Wall | CPU |
|---|---|---|
| with the crawl alone | 0.77–0.80 s | 1.0–1.3 s |
| hook | 0.91–1.07 s | 1.2–1.6 s |
| hook and untracked cache | 1.03–1.49 s | 1.6–2.1 s |
| hook, not looking for untracked files | 0.07–0.09 s | 0.13–0.14 s |

Git still lists every directory to find new files. Its untracked cache did not help, probably because that is tied to the work tree's path, which differs for each lease.

## The lock that we did not expect

One crawl took 1 s. Twenty at once took 8.6 s and 7.9 CPU-seconds each, and `perf` put two thirds of all time in waiting for `inode_hash_lock`. Every new or freed inode takes it, for the whole kernel. This machine has 524,288 hash chains for the 9 million inodes of a storm, and its waiters halt, so handing the lock on is slow. Overlayfs takes the same lock.

Seconds of wall time for each mount crawled, as the table fills:

| At once | Inodes before | Id = inode number | 16 neighbours in one chain |
|---|---|---|---|
| 2 | 0.4 M | 0.62 | 0.47 |
| 4 | 0.7 M | 0.48 | 0.29 |
| 6 | 1.4 M | 0.44 | 0.25 |
| 12 | 2.4 M | 0.56 | 0.26 |
| 4 | 3.4 M | 0.79 | 0.40 |

We choose the ids that the kernel hashes, so neighbours now share a chain and only the first misses the cache (`nodes.rs`). Sixty-four neighbours were no better, in a noisier run.

That first had a bug. The hash multiplies the id by the mount's address, and inodes 2 to 15 got ids whose low bits were 0, so those of every mount shared one chain. A profile taken beside `bench density` showed it. With about 2,000 mounts on the machine, listing 14 files in a new one took 110 ms, and 6 to 11 ms once the ids were shifted.

Past about six crawls nothing is gained, so they take turns. A limit of three for each host failed when four hosts shared a kernel: a cold storm of 112 children took 125 s on the loaded machine. Turns are now machine-wide, as locks on `/dev/fuse`. Freeing a mount takes a turn too, off the caller's path. Nothing waits for a turn for more than 10 s, since a frozen host keeps its turns.

## In a storm

Quiet separate 8-core machines, 28 children a host, at about commit `cb14f2e`:

| p99 | overlayfs | forklog | forklog's CPU for each child (overlayfs: 1.08 s) |
|---|---|---|---|
| cold | 19.6 s | 10.6 s | 1.7–2.0 s |
| warm | 7.0 s | 3.1 s | 0.70 s |
| back to back | 8.3 s | 12.9 s | 1.7–2.0 s |

A fifth of the cores idled while five crawls ran, and some warm children found no spare. So a host now runs eight crawls, makes eight spares at once, and compares siblings with the base once, starting before the lease is granted. At `0c13838`, with 30 s between storms, p99 was 9.0 s cold, 4.4 s warm and 9.2 s back to back. The warm figure rose because some hosts ran out of spares: a margin of a quarter did not cover a share that went from 22 children to 30. The margin is now three times the square root. [docs/performance.md](../docs/performance.md) has the current figures.

**What is still lost.** A storm straight after another finds no spares, and a crawl costs more than overlayfs's lookups do: both make an inode for each file, and we also cross to the daemon four times for each directory.
