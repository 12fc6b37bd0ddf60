# Experiments

Designs that were built, measured and not kept. Apply one with `git apply`, to the commit that is
named, or else the one that last changed it. [The journal](../README.md) has the results.

| patch | tries |
|---|---|
| `drop-behind.patch` | Giving pages back behind a scan when memory is short, with [its results](../dropping-behind-scans.md). It applies to `b2afbdc`. |
| `first-storm-switches.patch` | Switches for each cure of an overlay's [first storm](../overlay-layers.md), which `first_storm.py` times. It applies to `8ace7945`. |
| `e2b_record.py` | E2B's own SDK through two fronts while nodes fail, with each answer checked, for [the third record](../checking-0.8.md#what-was-recorded-1). It needs root. |
| `adapters_record.py`, `adapters_agent.py` | Harbor and Inspect side by side while nodes fail, with each call and score checked, for [the last record](../checking-0.8-last.md). It needs root. |
| `late_moves_record.py` | Python's workspaces under drains, while a proxy delays their moves, for the same record. It needs root. |
| `flowing-pipes.patch` | Several reads of a command's pipe on one trip to a thread, for [its output's speed](../streams.md#what-stands-in-the-way). It applies to `cb53030e`, and has been neither compiled nor measured. |
| `cold-overlay-switches.patch` | A trace of a lower's requests, and switches for its fill and its followers, for [a cold overlay's time to ready](../three-regressions.md). It applies to `23e172b5`, and `ready_parts.py` times it. |
| `wide-pipes.patch` | Larger pipes for a command's streams, and a client that hands on several messages at once, with [their gains](../profiles-of-calls.md#what-was-tried). It applies to `23e172b5`, and `transfer_threads.py` times it. |
| `trainer_cpu.py` | What [a turn costs a Python trainer](../cost-of-a-turn.md#trimming-it), beside the floors of two HTTP libraries. It needs `httptools`. |
| `follower-waits.patch` | Other ways for a worker to wait on its caller's core. Set `FOLLOWER_WAITS` to `poll`, `sleep` or `yield`. |
| `hybrid-overlay.patch` | A lease's mount as the computed upper layer of an overlay on its shared base, with [its results and the kernel's fault that stops it](../overlay-data-path.md#the-hybrid-with-a-computed-upper-layer). It applies to `d48f8a2f`. Give hosts `--overlay-images`, and run `scenarios/mounts/test_overlay.py`. |
| `io-uring.patch` | FUSE over io_uring, with a thread for each core, and with [its results and the promise that it breaks](../idle-hosts.md). It applies to `285e686`, and needs Linux 6.18 with `fuse.enable_uring` on. Give hosts `--no-io-uring` for `/dev/fuse`, and set `NO_FOLLOW=1` to keep either at the usual priority. |
| `limit-rules.patch` | Other rules for [how much a node has in flight](../overload.md). Set `LIMIT_RULE` to `none`, `fixed`, `aimd`, `gradient` or `rate`, and run the example `limits` of `forklog-core`. |
| `list-ahead.patch` | Listing each directory that a program reaches while it looks up every file, with [its results](../one-thread-for-each-mount.md#what-a-walker-loses). |
| `spare-disks.patch` | A ready disk for each overlay lease that has ended, which [gained nothing](../overlay-speed.md#spare-disks-gained-nothing). It applies to `d9c70bb5`. `ready-switches.patch` goes on top, and has the switches for `first_storm.py`. |
| `shared-pages.patch` | Each lease as an overlay over one mount that the host's leases share, with [its results and what it breaks](../shared-pages.md). It applies to `b457b6c`. Set `SHARED_PAGES=1` for the hosts, and run `scripts/overlay-trials`. |
| `write-back-cache.patch` | The kernel's write-back cache. It is for timing only: a crash can lose more than a suffix. |
| `paced-resumes.patch` | Resumes that start only as fast as a server's timers show it to have CPU to spare. It applies to `de5e972c`, and [starves a mass takeover](../busy-servers.md#pacing-resumes-which-failed). |
| `pipelined-slots.patch` | Several slot PUTs in flight, with [its results](../pipelined-slots.md). Set `WINDOW` and `GAP_MS`. |

These try [other ways to a file's pages](../other-data-paths.md). They are throwaway code, and need root.

| file | applies to | tries |
|---|---|---|
| `minifuse.c` | stands alone | A daemon that only answers, through `/dev/fuse` or io_uring. It gives the floor of FUSE. |
| `local-upper.c` | stands alone | Overlayfs with a local upper directory, saves heard through seccomp, and cuts under a freezer. `local-upper-trials.py` shows what that breaks. |
| `passthrough.patch` | `3345043` | Passthrough to shared files, and direct I/O for searches. `NATIVE_MODE_FILE` names a file that holds the mode, and `NATIVE_CONTENT` a directory for the shared files. `passthrough-trials.py` stands alone, and tries a writer beside a reader. |
| `pinned-callers.patch` | `3345043` | A mount's thread and its callers on one core during a burst. Programs can see it. |
| `recycled-mounts.patch` | `06c1d01` | Used mounts kept for the next lease. |
