# Where each call's time goes, beside its goal

[Turns](cost-of-a-turn.md), [streams](streams.md), and [pauses, imports and exports](pauses-imports-and-exports.md) left some goals missed with no profile, and the import's unchecked. This entry has what was lacking.

All is from a release build of `23e172b5`, with runc, the `s3` profile, no TLS, and tmpfs. The cluster and its caller had 8 cores of an AMD EPYC, with a large share of them, on a machine with a load of 45 to 165. So CPU figures are sound, rates are lower than on an idle machine, and only neighbouring runs can be compared.

| | goal | from Python | from the command line |
|---|---|---|---|
| a turn on an idle shard, p50 ms | 45; 10 more | **55, 56** | 6 to **12** more |
| a pause with unsaved writes, p50 ms | 50 | 48 to **52** | |
| `put`, MB/s | 300 | **278** to 300 | **294** to 320 |
| `get` | 300 | 344 to 378 | **263** to 315 |
| a command's output | 300 | **246** to 441 | **185 to 210** |
| its input, written to a file | 300 | **113 to 124** | **135 to 140** |
| importing 566 MB with its index, s | 3.5 | **4.5 to 4.8** | 2.4 to 2.5 |
| exporting it | 3 | **4.2 to 6.0** | 1.7 to 1.9 |

## Transfers

[`transfer_threads.py`](experiments/transfer_threads.py) moves 1 GB each way. These are the medians of three runs from the command line, in seconds.

| | it took | CPU: the caller | server | host | the mount's thread | shim | its helper threads | store |
|---|---|---|---|---|---|---|---|---|
| `put` | 3.1 | 2.0 | 1.4 | 7.8 | 0.7 | 1.3 | 0.8 | 2.0 |
| `get` | 3.4 | 2.5 | 1.2 | 0.9 | | 0.5 | 1.2 | |
| output | 5.0 | 4.0 | 1.5 | 1.9 | | 1.9 | 1.2 | |
| input | 7.3 | 2.4 | 2.0 | 8.7 | 2.1 | 2.3 | 0.8 | 2.1 |

**The rooflines.** No stream can beat its slowest single thread. Relaying takes the server 1.2 to 1.5 s, which allows 700 to 800 MB/s, and a forwarded port reaches that. A `put` needs 16 s of CPU in all, so 8 cores allow 500.

- **`put`** keeps five cores busy, and [32 make it no faster](cost-of-0.8.md#turns-transfers-and-fsync). We have not found which stage bounds it. The host is half of its CPU. There `perf` gives 1.9 s to the MD5 that [each upload carries](damaged-and-unsafe-stores.md), 0.9 to copies, 0.7 to its SHA-256, 0.4 to finding chunks and 0.3 to BLAKE3. Another 2.2 s is in waking threads. That profile is of an input, whose bytes take the same way through the host.
- **`get`** is bound by its caller. On the command line the largest item is 1.0 s for new pages, since it writes the file twice.
- **Output** is bound by its caller too, which hands each 64 KiB to another thread and waits for the write. A third of all samples are in waking and switching threads, and no function of ours reaches 2%.
- **Input** reaches 197 to 280 MB/s into `/dev/null`. Into a file, `cat` makes a round trip to the mount for each 64 KiB that the pipe gives it, so the mount's thread takes three times what it does in a `put`. Meanwhile the full pipe holds up all the rest.

### What was tried

| MB/s | output, Python | output, command line | input, command line | input, Python |
|---|---|---|---|---|
| before | 176 to 239 | 185 to 210 | 135 to 140 | 113 to 124 |
| **Python's kept tail is a ring** | 310 to 441, and later 246 to 273 | | | |
| a pipe that has filled grows to 256 KiB | | 234 to 243 | 132 to 182 | 131 to 140 |
| the Rust client hands on all the messages that have arrived | | 256 to 312 | | |
| both of those | | 318 to 372 | | |

The ring was kept. The client keeps the last 8 MiB of an output, in what was a `bytearray` that lost its front and grew at its back. CPython then copies all of it for each MiB that comes, and that was 1.3 s of the caller's 4.0. The first range is from runs in turn with the old code, and the later one from a busier hour. So the goal is met only in some runs.

The other two are in [one patch](experiments/wide-pipes.patch), and have passed only this script's comparison of the bytes. Together they meet the goal for output, and nearly halve the CPU of the shim and of the caller. They were left out because a program can see its pipe's size, a command's unread input could hold four times the memory, and the release was being closed. Input, the worst gap, stays far from its goal even so. A large file is better sent by `put`.

## Importing and exporting an image

The image has 566 MB and 24,033 names, of which git tracks about 6,700. Its layer is not compressed. With one of 1.1 GB, Python imported in 8.0 to 9.5 s and exported in 9.2 to 11.6.

The index now adds about half a second, so that cure has held. **Python still misses the goal,** since it sends the layout as a tar, which a server then reads. That takes the server 7.4 s of CPU, against the 4.8 of the command line, which does the same work itself. By `perf`, about 2 s of it is zstd's, 0.9 BLAKE3's, 0.7 the layer's SHA-256, and 1.6 the waking of threads. The server uses two cores, evenly from start to end. Eight cores would allow 0.9 s, and Python's own 1.5 s is the next limit. We have not found which stage holds the others to two cores, and tried nothing more.

An export of 4.2 s spent 1.6 on the download, 0.7 on `tarfile`'s headers and 1.8 on unpacking, one after another. The longest of the three is the roofline, and [the earlier entry](pauses-imports-and-exports.md#pythons-export) says why they do not overlap.

## A turn, apart from the store

With `--profile none`, p50 ms in two rounds of 150:

| | |
|---|---|
| `exec` of `true` | 7.1, 6.9 |
| … of the edit, which is a shell and a second program | 9.7, 9.1 |
| what `sync` adds with nothing to save: the count of processes, the survey, and a call to the mount | 2.5, 2.4 |
| what the cut and the append add to that | 1.8, 2.0 |
| the turn | 14.0, 13.5 |

The other 41 ms are the wait for a slot and its spare. So removing all that follows the command would still miss the goal, which only `--twin-writes` about meets. The count tries to open a `status` under each of some 60 names in `/proc` that are not processes. That was left as it is.

## The command line's extra time

In three rounds of 100 with no store, a turn took 5.9 to 6.4 ms more than Python's. In a busier hour it took 10.4 more, and 5.6 and 11.9 with the store. So the goal of 10 is met unless the machine is crowded.

Nearly all of that passes before it connects: `forklog --version` takes 5.7 to 6.6 ms, of which 1.3 is the floor for any program. The file has 100 MB and 90,000 relocations, and a start has 920 page faults. Over two thirds of the samples are in the kernel, and the largest single function is the loader's.

Linked at a fixed address, it has 550 faults and starts 1.5 to 2.0 ms sooner. But the same file is the server and the host, which would lose their random addresses, so that was not kept. A small program for the client alone could save 4 ms at most.

## A pause

With no store it takes 13.9 ms after a command that wrote, 12.6 after one that did not, and 11.5 after only a `put`. The commit adds about 39, so the goal is at the edge, and nothing but the commit is large. The pause after a `put`, which took 100 to 155 ms and was unexplained, now takes 48. A pause no longer [waits for a container that is still starting](container-starts.md), which would explain it.

## Idle trials, and one process's ceiling

With no entrypoint, 256 idle trials add 0.3% of a core to the trainer and as much to the servers, which meets the goal. With one they add **4.3%** and **9.9%**. That is 26 calls a second, at 1.7 ms in the trainer and 3.9 in the servers, so 1% allows a fourth to a tenth as many. [The options](pauses-imports-and-exports.md#idle-trials) are unchanged.

One Python process drove **554** turns a second, and spent 0.89 ms on each. It was not the limit, since the commands shared its cores. [Its profile and floors](cost-of-a-turn.md#trimming-it) stand, and so does the miss of 3,000.
