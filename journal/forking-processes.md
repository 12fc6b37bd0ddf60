# Why forks carry no processes

**The problem.** An agent that keeps a shell, a notebook kernel or a database loses it at each fork and pause.

**What was tried.** A prototype outside this repository dumped a container with CRIU 4.2.1, saved the image beside the files, and restored 16 children. Most figures are single runs on a busy machine.

| workload | image, MB, raw and compressed | dump to 16 restored children, s |
|---|---|---|
| the files alone | | 0.06–0.26 |
| a shell and tmux | about 2; 0.2 | 0.9–3.5 |
| a pandas kernel | 283; 95 | 3.9–8.6 |

**Why it was not built.**

- No packaged CRIU worked on Linux 7.3.
- A dump disturbs the parent: timed waits end early with `EINTR`.
- A process of a user other than root could not be dumped on the test machine, so PostgreSQL could not be tested.
- Unread inotify events and unaccepted connections vanish silently, and siblings repeat OpenSSL's random numbers.
- Sharing the image's pages cut a child from 283 to 45 MB, but gave wrong bytes after `MADV_DONTNEED` and `mremap`.
- Restoring depends on inode numbers, and so on [the data path](overlay-data-path.md), which is not settled.

**What there is instead.** A session [records its services](how-sessions-start.md), and each lease starts them. They need no CRIU, and survive a merge, a host's death and gVisor, but lose open transactions and whatever an agent started without declaring it. A trial's fork can [run its entrypoint again](search-in-trials.md), and a checkpoint says how many processes it leaves behind. A cold start of a service cost 3 to 12 times the CPU of a restore.
