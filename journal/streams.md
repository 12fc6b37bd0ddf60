# Bytes as streams

## Problem

`put` and `get` moved 14 MB/s, and 6 on a busy shard. Each 512 KiB was a call in base64, which went through the leader and waited for the store to confirm it. A command's output was not confirmed piece by piece, and was as slow. The Harbor adapter imitated `docker cp` with a page-by-page `walk`, a `get` for each large file, and shell scripts of `touch` and `ln`.

## Options

| | | verdict |
|---|---|---|
| confirm only the last piece | a prototype: 42 to 50 MB/s | base64, JSON and one piece at a time remain |
| larger binary pieces, several in flight | not built | every byte still crosses the leader, which holds whole pieces |
| the body of an HTTP request | not built | kinder to `curl`, but an error cannot follow the headers, nothing says how much the host has taken, and stalled bodies fill the window of the connection that calls share |
| **a WebSocket past the leader, as for [a port](forwarding-ports.md)** | below | chosen |

## The rule: a stream starts nothing

Every hard thing about a call is its key: late copies, refusals that must be final, and a shim that is replaced. All of that stays with calls. A `put`, a `get` or an `exec` begins as a call, and a stream only moves bytes of something that has begun. So it needs no numbering, and that call's answer is the confirmation before its first byte. The end of a file's stream is its outcome, so the server has the store confirm the lease before it passes that on. A command's outcome still comes by a call.

| question | choice | why |
|---|---|---|
| How does a `put` resume, from a pipe too? | The host begins each stream with its count and SHA-256. The caller keeps up to 8 MiB that is not acknowledged. | One rule serves a broken stream, a repeated key and a second caller with other bytes. Asking by a call would leave a race between the answer and the stream. |
| How does an archive resume? | The host packs it again, and keeps only a hash for each 512 KiB. | It must read twice anyway, to show that all files are of one moment. So a resumption is one more reading, and no bytes are kept. |
| What tells a frozen server from a busy host? | Nothing. A silent stream is replaced after 4 s, and each next one gets twice as long. | Heartbeats from the shim would wait at the output gate. Doubling ends for any length of work. |
| May a stream hold a command up? | For 0.5 s, and then calls go on. | Calls already measure what a failing server has cost a command. If a stream's silence counted as a stall, an agent could cause one with a long save. |
| Why do a command's streams end after 200 ms? | A quiet command then holds no connection. | 120,000 of them would hold three sockets each. |
| Which reader of tar? | Our own, from imports. | It already knows pax and GNU's sparse forms, and bounds a member's extensions. |

The series of keys (`K/0`, `+file-goes-on+`, `K/top`), the kept last pieces, `walk`, and the adapter's scripts are gone. What remains in `_copies.py` protects the *caller's* machine from an agent's files, which no host can do for it.

## Measured

`forklog bench transfer --scale full --python PYTHON`: 1 GB of random bytes, the `s3` profile, no TLS, everything on 12 cores of an AMD EPYC and on tmpfs. Four runs of `bench turn` had the other 20 cores. The figures are MB/s, in the order of three runs. In the first, the machine was also touching its memory for the first time, which I guess to be why it is slower.

| | command line, idle shard | busy | Python, idle | busy |
|---|---|---|---|---|
| `put` | 166, 312, 268 | 146, 291, 297 | 124, 321, 326 | 219, 278, 324 |
| `get` | 114, 338, 368 | 234, 235, 259 | 497, 537, 484 | 422, 349, 359 |
| a command's input | 99, 124, 128 | 116, 106, 113 | 68, 114, 107 | 78, 85, 91 |
| its output | 131, 203, 194 | 185, 161, 193 | 219, 197, 196 | 187, 180, 191 |

The earlier 14 MB/s was measured on another machine. A busy shard no longer matters by itself: its 190 turns a second share the same 12 cores. The goal is 300, and a forwarded port, which has no file at either end, reaches 700.

## What stands in the way

These are from the code, in the order in which I would try them. [A later entry](profiles-of-calls.md#transfers) profiles them.

- **Input and output** cross a pipe of 64 KiB, with a trip to another thread for each read or write, since [a pipe can be locked](bugs/splice-freezes-shim.md). 195 MB/s is 340 µs for each. The input's `cat` also writes to the mount in small pieces, so that row is partly the mount's.
- **The command line's `get`** writes the file to `TMPDIR`, copies it, and syncs it. Python writes once, and is 30 to 60% quicker.
- **`put`** goes at the pace at which the host chunks and uploads.
- **A stream's sockets have 192 KiB,** which allows 190 MB/s at a round trip of 1 ms. Nothing was measured between machines.
- The Rust client has the loops for files and for output. The loop that feeds a command's input, and compares it with a repeat's, is still the command line's, around the client's `InputStream`.
- `_streams.connect` repeats `Servers.stream`, which forwarded ports still use.
- Streams are bounded by count, and no test of overload opens them yet.
- A handle from Python's `start` uses a stream only in `wait`.
