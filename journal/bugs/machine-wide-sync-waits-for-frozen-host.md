# A machine-wide `sync` waits for a frozen host

**Found by** the developers, who [admitted it](../limits-of-leases.md).

**How it showed.** On Linux 6.1, a host with one mount and nothing to save was frozen. `sync` had not returned after 10 s, and did once the host was thawed.

**Cause.** The kernel asks every mount to save and waits for each. Only the host knows that a mount has nothing to save.

**What is left.** It is open, and no fix was tried.

**Test.** `scenarios/test_frozen_syncs.py` has the expected failure. It runs in a virtual machine, since on a shared one it would wait for other tests' hosts, and hold up theirs.
