# The Python SDK

## Blocking and asyncio, written once

Generators that yield requests to two drivers would have made every concurrent step (watching a server while a call waits, pausing 16 forks) a thing to write twice. Generating one file from the other puts a copy in the repository. Instead the asyncio client is the only implementation, and the blocking one runs it on a background thread: `fork = _blocking(AsyncClient.fork)`. `ParamSpec` carries each signature over, so mypy checks both. The price is that a client does not survive `os.fork`; it says so and does not hang.

Answers are pydantic models that are written out, and a test compares their fields with the OpenAPI schemas. Generated ones would have exposed `allOf` wrappers and `path_base64`.

## Connections

A storm makes hundreds of calls at once. CPU time of the client for each `cluster/status` call, three runs each, on a shared machine:

| | 16 at once | 500 at once |
|---|---|---|
| one httpx client, HTTP/1.1 | 1.7 to 2.6 ms | 4 to 24 ms |
| one httpx client, HTTP/2 | 1.1 to 1.6 ms | 1.4 to 1.7 ms |
| a stack of one-connection transports (chosen first) | 0.9 to 1.0 ms, after 6.1 ms cold | 1.3 to 2.2 ms |

httpx's pool looks at every connection for every request. HTTP/2 is as cheap as the stack, but needs another dependency, and abandoning a call would share a connection's fate with all the others.

That stack was later replaced, since httpx itself was the cost: a plain `http.client` call takes 0.08 ms. On a release build, three alternating runs each:

| | httpx stack | aiohttp (chosen) |
|---|---|---|
| a blocking call, median | 0.73 to 0.83 ms | 0.23 to 0.26 ms |
| CPU for each of 500 calls at once | 0.60 to 0.86 ms | 0.16 to 0.26 ms |
| `import forklog`, one run each under different loads | 160 ms | 250 ms |

aiohttp's pool closes its sockets when it is collected. In a child of `os.fork` that would take them off the parent's event loop, which shares its epoll descriptor, so our pool has no finalizer. Making a client also took 17 ms, all of it to load system authorities that a local cluster never needs.

The client drew its jitter from the `random` module, which shifted the stream of a trainer that had seeded it. It has its own generator now.

## Failover

The Rust client starts a rival call after a second. In Python that would triple the work of a loop that is already behind. So a call that takes over a second asks for its server's `/healthz`, with one probe shared by all waiting calls, and moves on after 3 s of silence. The same rule serves calls with no deadline, such as `gc`, which HTTP/2 pings cover in Rust.

A sync that outlasts the timeout goes on while the host's upload advances. The first version slept between two looks at that progress, and its test, on a 20 Mbit/s link, failed. I guessed that the save had finished during the sleep, which the code did mistake for a stall. It now keeps calling between looks. The test then failed again, and a trace of the looks showed a real stall with 13 KB left: the bandwidth cap had booked the link for every hedged copy of a pack, even those abandoned before their turn.

A workspace object never changes its lease. `take_over` returns a new one, so a thread that still has the old one gets `Fenced` and not a sync of somebody else's mount.

## Import and export

These were binary calls that need the tree format. Writing that again in Python was out, and calling the binary is not HTTP. Unpacking an upload to a temporary directory would have reused everything, but servers have no disk, and would be extracting strangers' archives. So a server turns a tar stream straight into a tree. It runs the Rust client in process with the caller's rights, so there is no second path for authorization, and shares chunking, map building and the export plan with the directory code.

The `tar` crate's reader could not be used: its source splits pax records at line breaks, which names may contain, and reads an extension of any size into memory. Exports use sparse pax, or one `truncate -s 1T` in a workspace would fill the trainer's disk.

Comparing with GNU tar found a bug: the plan is breadth first, and GNU tar sets a directory's time when it first leaves it, so directories came out with the time of extraction. Comparing with the original directory found that `tarfile` restores no xattrs.

## A storm through it

The goal was within 10% of `bench storm`. `python/benchmarks/storm.py` makes the same two calls from each client in turns: 4 parents, 64 children, a 563-file repository, 4 hosts, profile `s3`, a debug build. The machine had a load of 50 to 90 on 32 cores. Medians over the rounds of each round's p99, with their range, in ms:

| run | until | SDK | Rust |
|---|---|---|---|
| 15 rounds | mounted | 258 (178 to 361) | 215 (155 to 311) |
| | ready | 876 (500 to 1,406) | 753 (539 to 1,322) |
| 11 rounds, threads started beforehand | mounted | 444 (190 to 1,070) | 379 (194 to 1,451) |
| | ready | 1,845 (720 to 4,944) | 1,691 (786 to 5,172) |

That is 16% and 9% behind, with noise far larger than either. I guessed that the benchmark's own thread starts were delaying the loop, but the gap until mounted stayed at 17 to 20%.

On a release build, with a load of 25 to 70 and this repository as the base, 15 rounds a side in each run:

| client | until mounted, SDK / Rust | until ready, SDK / Rust | ready |
|---|---|---|---|
| httpx | 174 / 169 | 421 / 389 | +8% |
| httpx | 190 / 191 | 440 / 424 | +4% |
| aiohttp | 172 / 176 | 419 / 405 | +3% |
| aiohttp | 185 / 180 | 512 / 480 | +7% |
| aiohttp | 181 / 187 | 458 / 475 | -4% |

The goal is met, and the gap until mounted is gone with either library. Eight calls cannot tell the two apart. The 10,000 calls of a full storm would: about 7 s of one process's CPU with httpx, and 2 s with aiohttp, by the figures above.

## Running a command

`run` at first used asyncio's subprocesses and `communicate`. That has three faults. It takes `enter`'s exit code for the command's, so a drain under `pytest` was scored as a failure. It waits for the end of the output, which a background process holds off. And after a time limit it waited for a full pipe that nobody read, so `yes` hung it for ever.

| question | chosen | rejected |
|---|---|---|
| how the outcome is told | one line of JSON on a pipe of its own | exit code 125, which a command can give; a `sync` afterwards, which costs a call and cannot tell whether a pause came before or after the command's end |
| when the output is complete | at the outcome, taking only what the pipes then hold | the end of the pipes |
| a background process that goes on printing | its pipe is handed to a `cat` | closing the pipe kills it with SIGPIPE, and reading on in the event loop does so once the loop ends |
| a time limit | an exception with the output | a result with a flag, which a caller would score by mistake |
| long output | its start and its end | the start alone, since a test runner's summary comes last |
| which variables of `env` pass the filter for secrets | those whose value is not the caller's own, and those in `pass_env` | all of them: `env={**os.environ, ...}` is the usual way to add one, and would hand the token to the agent |

The pipes are read with the loop's `add_reader`, and the process is reaped through a pidfd. Python 3.11's asyncio starts a thread for each child.
