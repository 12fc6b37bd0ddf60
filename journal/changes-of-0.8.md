# The changes of 0.8

The changelog keeps only this release's upgrade table. This was its list.

- **[Sealed sessions](../docs/sealed.md).** `fsync` returns at once, and the container's output, files, ports and network wait for the save instead. The adapters and builds seal their sessions. `exec --sync` runs a command and saves in one call.
- **[An overlay](../docs/file-systems.md)** can replace FUSE under a sealed session's container, by `--file-system overlay`. Commands then run at nearly the kernel's speed, and siblings share their cached pages. It is off by default, and its hosts need BPF tracepoints.
- **[Sessions survive spot machines](../docs/spot-machines.md).** A drain gives notice, and Python's workspaces and the adapters' trials leave its host between turns. With `carry_on` they outlive a host's death too. `roll-back` is one call, which keeps the lease's place, and `--host-timeout` waits longer for a silent host. A trial can `merge` its forks.
- **[Code that was written for E2B](../docs/e2b.md)** runs unchanged through `forklog e2b`. Over HTTP, `exec` takes `background`, and `exec/list` finds such commands.
- **Containers start with less work,** and a host keeps spare ones after a burst. Their cgroups are named `forklog-spare-…`. On FUSE a child is [ready](../docs/performance.md#on-one-machine) sooner on a warm host, and later on a cold one. crun is now the suggested runtime.
- **Bytes travel as streams,** which go on through another server if one fails. `put --tar` and `get --tar` move archives, and need no `tar` in the image.
- **Time limits have [one rule](../docs/outcomes.md).** A limit runs by the wall clock, less the stalls of a store, a server or a host. A kill from outside is never scored, and an agent's own traffic, a busy host or a blocked trainer takes no score away.
- **A live host keeps its leases** through any stall of under 8 s. In exchange, a dead host's callers hear `fenced` within 12 s, where it was 8 to 10, and within 24 s, where it was 22, if the host had been cut off.
- **`merge --preset code` takes each [zone](../docs/merging.md#zones) whole from one side,** so it no longer mixes two sides' stores. Two agents who both ran npm, pip, cargo, Go or Gradle can merge. A merge says when it had to choose between files' times.
- **Servers do less for each call.** They hash a write once, clients go straight to a shard's leader, and a flood waits at its source. A server that stays behind gives a shard to a peer, and one that is crowded keeps descriptors for its store and its peers. `--twin-writes` buys quicker commits with more requests.
- `pause` takes one commit where it took two. Refreshing git's index adds little to an import, and Python's `export` takes a third of the CPU. Python reads a long output faster.
- Thousands of hosts can start at once on a store that queues its writes. In exchange, a write that the store loses costs a starting host 5 to 9 s.
- `fork`, `spawn`, `commit` and a merge's source take a lease in place of a session. The result then has every write of that lease, or the call is `fenced`.
- `forklog processes` lists a container's live processes. The adapters refresh git's index in the images that they build or pull. `forklog bench` has `cpu`, `turn` and `transfer`.
