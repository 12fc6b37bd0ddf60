# Containers that filled their machine starved their host

**Found by** a tester of 0.8.

**How it showed.** Four programs grew slowly, each within its limit. The kernel evicted the host's code for half a minute before it killed anything, and quiet leases lost their scores or ended. Likewise one container took the last process ids, and its neighbours' right commands exited 126 or 2, and were scored.

**Cause.** Nothing bounded the containers together, and nothing told a refused `fork` from one at the container's own limit.

**Fix.** All containers are in [one cgroup](../containers-commons.md) that leaves the host room. The host locks its code in memory. A refusal below the container's own limit is a loss, as a kill for the host's memory was already.

**Tests.** `scenarios/commands/test_crowded_hosts.py`.

**Cost.** Containers can no longer use the last quarter of the memory, up to 6 GiB, or of the process ids.
