# A store to a mapped file did not move its `mtime` at once

**Found by** our own review of mappings, and shown by the independent test of mounts.

**How it showed.** A program stores to a file that it keeps mapped. `stat` gives the old time, so `make` misses the edit.

**Cause.** For a cached file the kernel sends no request for the `mmap`, the store or the `stat`, and it leaves the times to us.

**What was done.** [Looking for lone stores](known-lone-store-waits-for-save.md) has cut the delay from about 30 s to 4.

**What failed.** Every mount now [hears `OPEN`](../hearing-every-open.md). We let the attributes of a file that is open for reading and writing expire at once, and wrote the file back before answering for them.

1. The first version did so for every question. SQLite asks in each transaction, and a small `SELECT` went from 12 µs to 3 ms.
2. The second kept up to 64 such files of a mount open, and wrote one back only if `cachestat` found a dirty page. The test passed from Linux 6.5, and that `SELECT` took 0.1 to 0.2 ms.

An independent review then found two new bugs in the second, and we took it out.

- The host's own `open` broke a program's `F_SETLEASE` lease, so a mere `fstat` killed it with `SIGIO`. `cachestat` needs an open file.
- In an outage, a `stat` of a large dirty mapping waited for room for its pages. So did `ls -l`, and queries of other, clean databases.

A timeout would have mended the second, and we saw no cure for the first. We judged those, with SQLite seven to sixteen times slower, worse than a time that is 4 s late. The kernel's write-back cache would move the time by itself, but reorders writes between files.

A third attempt, which was not kept, had the host hold a descriptor of each file from before it answered the `open`, and write back through that for every `stat`. Temporary files became 1.6 times slower, and 6 times beside a dirty mapping, and gaps remained.

**The fix between commands.** `exec`, `enter` and `run` have the mount write back its mapped pages before each command starts. An agent's step therefore sees the time of every store that was made before it, by an earlier step's daemon too. That costs one request to the mount, and a flush only if some file is open for reading and writing. With such a file, a command's start waits for the dirty pages, and in an outage for room to keep them.

**The fix within a command.** All three attempts wrote back for the program that had the file open, which asks often and wants only the size. The program that wants the time is another one, and asks seldom. So the attributes of a file that is open for reading and writing, and is not empty, still expire at once, but:

| who asks | what happens |
|---|---|
| a thread that opened the file, or the kernel for a `read` or `lseek` | It is answered at once. |
| any other | The host reads the openers' `/proc/PID/maps`. It writes the mount back if one has a shared mapping of the file, or has ended. |

That write-back is the one that runs every 4 s anyway, so the host holds no descriptor, and a `stat` of a file that is not mapped waits for no page. After 32 answers in 0.1 s a file is cached for one clock tick, which keeps a database's `fstat` in each query off the host.

**Cost.** Three alternate runs of debug builds on Linux 7.3, on a shared machine, from Python, in µs:

| | before | after |
|---|---|---|
| a small `SELECT` on an open database | 10, 9, 10 | 11, 9, 10 |
| making, writing and reading a temporary file | 374, 273, 375 | 496, 279, 297 |
| opening a database for one `SELECT` | 181, 138, 155 | 304, 249, 285 |

The last is the price: the first few `fstat`s after each such `open` reach the host, mapped or not. Caching them for a tick would hide the write of a program that asks for the size, maps and writes, as most do.

**What is left, and why.** The opener's own `stat` sees the time after its `msync` or `munmap`, which is what POSIX asks, or within 4 s. So does everyone if the mapping is in a process that was only handed the descriptor. The kernel sends nothing for `mmap`, so to be exact there, every `fstat` of every such file would have to look, at the costs above. A `stat` of a dirty mapping waits in an outage if there is no room for its pages.

No program can rely on more on ext4 either. On Linux 7.3 we wrote to a mapped page, waited 1 s and wrote to it again. ext4 and tmpfs kept the first write's time, even after `msync` and `munmap`.

**Tests.** `test_a_mapped_store_moves_mtime` and `test_a_command_sees_the_time_of_an_earlier_store` in `scenarios/mounts/test_lone_mapped_stores.py`.
