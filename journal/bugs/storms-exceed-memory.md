# Storms of some calls took more than a node's documented memory

**Found by** a test that sends every public call in a storm. `exec/read` was known from reading.

**How it showed.** With 2,000 copies of each call in turn, a server that is allowed 1,344 MiB peaked at 2,174 under `du`, and at 2,238 under `exec/write` and `put`. A host and its shim, allowed 576 MiB, took 1,560 under `exec` and `exec/read`.

**Cause.** Each `du` started work on eight shards before any budget counted it. Each HTTP/1 connection kept a buffer of up to 408 KiB. A shim made a copy of a command's output for each reader, and neither its host nor a server that waited for a confirmation counted those. The allocator kept freed pages for 10 s. Calls of `gc` also kept their place in line after their callers had gone, and held the next up for 57 s.

**Fix.** Eight `du` calls run at once. The buffer has 32 KiB. A command has at most 32 readers, a host reads 16 large replies at once and holds 64 MiB of them, and so does a server. Freed pages go back within a second. A waiting `gc` ends with its caller.

**What failed.** With all but the allocator's setting, the server still reached 1,614 MiB after a series of storms. With it, the twelve calls that were measured again peaked at 765.

**What is left.** [Links between shards](links-of-another-shard-are-uncharged.md) and [imports](zstd-windows-are-uncharged.md) still take more than they are charged. [Git indexes](git-index-paths-are-uncharged.md) were fixed later.

**Test.** `scenarios/overload/test_storm_of_every_call.py`, which fails if a call is added to the API and not to it. Each storm repeats one key, and `spawn` asks for 20 children.

**Cost.** An HTTP/1 request's head has at most 32 KiB. More page faults and smaller reads, neither of them timed.
