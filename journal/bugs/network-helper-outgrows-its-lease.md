# A network's helper takes memory and ports outside its lease's limits

**Found by** the independent test of containers.

**How it showed.** 1,500 connections of a container of 128 MiB made its `slirp4netns` use 291 MiB. One lease's closed UDP sockets used up the host's ports, and its neighbour got no answers.

**Cause.** The helper is in the host's cgroup, with the host's limit on descriptors.

**Fix for memory.** libslirp gives each connection two buffers of 128 KiB. So the guard refuses a new one once the helper has one open for each 256 KiB of its session's memory, or has that much memory in use.

**A fix that made a new bug.** The first fix was a plain limit on the helper's descriptors. The independent test of it lost its network in a container that never had two sockets open, since libslirp keeps a closed connection for 10 s and a UDP socket for 4 minutes. An earlier note here had warned of just that. Closed sockets now count only by the memory that they really hold. That was still about 107 KB each, and a fixed `MALLOC_MMAP_THRESHOLD_` of 128 KiB brought it to about 38 KB. [A quick series of connections](quick-connections-are-refused.md) needed one more fix.

**Fix for ports.** The guard already holds each `sendto`, and `connect` with `AF_UNSPEC` makes a socket that was never bound give up its port. So only the latest senders keep theirs, a thirty-second of the machine's range. Nothing is refused, and a socket that sends again gets a new port, as behind a router.

**What went wrong first.** The guard read the range once, and the test narrows it after the container has started. It is now read for each datagram. A sandbox's guard runs under the filter that it answers, so its own `connect` would have waited for itself. The filter now passes an address that is too short to name anything.

**What was rejected.** In the container's cgroup, the helper could be the one that is killed for memory, which voids a score. A fixed share of 256 ports could have lost answers for a resolver that asks hundreds of questions at once.

**What is left.** The helper's memory comes on top of the container's, twice over at worst. Thirty-two leases that all flood can still use up the ports. [Its privilege and its CPU time](network-helper-runs-as-root.md) were bounded later.

**Test.** The first three in `scenarios/confinement/test_helper_bounds.py`.

**Cost.** About a dozen more system calls for each datagram. An answer is lost if 882 other sockets of the lease have sent since its question, with Linux's usual range.
