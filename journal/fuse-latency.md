# The latency of a round trip

[One thread for each mount](one-thread-for-each-mount.md) has since replaced the pool of workers, and [idle hosts](idle-hosts.md) has the following as it is now.

## Problem

Writes go through to the daemon, so `tar x` makes about eight round trips a file. On an idle machine each took 65 µs, nearly all of it in waking two sleeping cores. FUSE over io_uring and the kernel's `wake_here` are machine-wide switches, and were off.

## Options

Commit `cc9570a` has a switch for each. The 32-core machine was shared, with some cores idle, and these are the ranges of three runs. Ext4's own time for `tar x` varied from 0.6 to 4.7 s, and was mostly about 1 s.

| | One `statfs` | One append of 100 bytes | `tar x` of Linux's `include` and `Documentation` |
|---|---|---|---|
| Sleep between requests | 46–68 µs | 34–78 µs | 6.2–9.7 s |
| Poll for 150 µs | 8–20 µs | 7–28 µs | 3.0–8.9 s |
| **Poll, and follow the caller** | 4–7 µs | 6–9 µs | 1.7–3.2 s |

Under heavy load no core sleeps, and a `statfs` took 6 µs with no help. So a worker polls and follows only while fewer threads are runnable than there are cores, and at most half of the workers do.

## Following

The worker ties itself to the caller's core at idle priority. The kernel takes such a core for idle, wakes the caller there, and the two take turns. Idle priority is also the danger: any other work on that core starves the worker, with its mount and its locks. A minder thread gives a follower its priority and cores back after a millisecond or two without a request. An ordinary user cannot get priority back, so such a host only polls.

Only a run of requests from one thread is followed, since other threads would wait while that one computes. Pinning the caller was ruled out: its children would inherit that.

Threads inherit from a follower too, so the host's runtime resets each thread that it starts.

### It did nothing in a real cluster

`bench tools` then showed an append at 47 µs, as if nobody followed. Counters showed that the worker
did follow, and gave up 4,000 times in 100,000 appends, each time after polling for its full 150 µs.

Priority counts only within a scheduling group. The first measurements had the daemon and the program
in one. A cluster starts each node in a session of its own, which the kernel's autogroups make a
group, and a real host is in another cgroup than its sandboxes. So the woken caller did not always
take the core, and the worker polled for a request that its own polling prevented.

Microseconds for each of 100,000 appends, where ext4 takes 1.3 and 1.6. These are two runs each, on
8 cores kept free of other work with Linux 7.3, and on a quiet machine with 6.18.
`experiments/follower-waits.patch` has the ways.

| when the mount has no request, a follower | 7.3 | 6.18 |
|---|---|---|
| polls | 25–28 | 47–59, in `bench tools` |
| sleeps | 19–23 | 72–77 |
| yields, again and again | 8.6–8.9 | 17–18 |
| **yields once, then sleeps** | 8.6–9.1 | 19 |
| (nobody follows, and a worker polls from its own core) | 17–18 | 25–26 |

Sleeping was our first choice, and is the worst on 6.18, where the profile is mostly the waking of
other cores. One yield is nearly always enough, and it is rarely needed again: about 50 times in
100,000 requests on 7.3. Yielding without end is as fast, but takes CPU from a caller that is
computing, since the two groups get equal shares.

We also doubted the rule that nobody follows on a busy machine. It holds. On 8 cores, one run each:

| seconds | 4 × `tar x` | 8 × | 16 × | 4 episodes | 10 episodes |
|---|---|---|---|---|---|
| always follow | 1.2 | 3.8 | 5.5 | 5.1 | 8.2 |
| never | 3.1 | 3.2 | 5.0 | 6.0 | 7.4 |

That rule reads the whole machine's load, so a host that is confined to a few idle cores of a busy
machine does not follow.

## One worker for each mount

At first every request woke a worker. With git's 20 threads that cost 10 CPU-seconds for about 85,000 lookups. Now a mount that has a worker wakes no other, unless that worker is about to move 64 KiB or more. After 64 requests a worker goes to the back of the queue, unless cores are idle, so one mount cannot starve the others.

## First reads

| Idea | Outcome |
|---|---|
| Read-ahead of 1 MiB for 128 KiB | No gain: 640–760 MB/s against 630–760 MB/s on a 300 MiB file. |
| Pushing pages with `FUSE_NOTIFY_STORE` | Not built. It can overwrite a page that a program has just written, and waits for page locks while it holds the device. |
| Sparing the `getattr` that follows a read | Not possible. The kernel doubts the access time after each read unless the mount is read-only. |

## What is left

In a profile of appends or of `tar x`, forklog's own code is 15 to 17% of the time. A third to a half
is the kernel's waking and switching, and the rest is FUSE. `tar x` as root makes eight requests for
each name: a lookup, a create, writes, two reads of `security.capability`, and three changes of
attributes. None can be turned off without losing xattrs or the check of permissions.

Only the kernel's write-back cache avoids round trips, so we timed it
(`experiments/write-back-cache.patch`, Linux 7.3, three runs):

| seconds | ext4 | write-through | write-back |
|---|---|---|---|
| 100,000 appends | 0.14 | 0.84–0.94 | 0.19–0.20 |
| `tar x` | 0.27–0.32 | 0.81–0.82 | 0.87–0.92 |
| `git checkout` | 0.20–0.77 | 0.37–0.42 | 0.36–0.41 |
| writing 1 GiB | 0.33–0.85 | 1.1–1.7 | 1.1–1.3 |

It wins one row. Every `close` writes back and then sends the times, so small files gain nothing.
A consistent cut looks possible: invalidate a dirty file's attributes, hold the `getattr` that its
next write makes, and flush until nothing new turns up. But a write into the cache cannot be
refused, so a pause, a fence or a quota would lose it silently. The kernel would also own sizes and
times, which a spare mount has to change. One row was not worth that.

Opening new write-only files for direct I/O would spare a large write its copy into the page cache.
It was not built: Linux 6.1 does not drop the pages that such a write makes stale.
