# With narrow store keys, a dead host's leases never lapse (open)

**Found by** the independent test of the fixes to leases and saves. [Signs of life](outage-of-all-servers-ends-healthy-leases.md) brought it in.

**How it shows.** Keys that allow only the prefixes of 0.6 are refused under `cluster/alive/`. Every node starts, and `doctor` passes. A killed host's sessions then stay held. By reading, a host with such keys loses its leases when it is cut off.

**Cause.** Nothing tries that prefix at a start. A server rightly takes no host for dead while the store refuses its writes.

**What was done.** Only a step of the upgrade names the prefix. A trial at the start of each node and in `doctor` was not tried.

**Test.** The expected failure in `scenarios/stores/test_narrow_keys.py`.
