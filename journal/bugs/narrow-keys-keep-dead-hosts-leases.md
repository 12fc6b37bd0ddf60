# With narrow store keys, a dead host's leases never lapsed

**Found by** the independent test of the fixes to leases and saves. [Signs of life](outage-of-all-servers-ends-healthy-leases.md) brought it in.

**How it showed.** Keys that allowed only the prefixes of 0.6 were refused under `cluster/alive/`. Every node started, and `doctor` passed. A killed host's sessions then stayed held. By reading, a host with such keys lost its leases when it was cut off.

**Cause.** Nothing used that prefix until a host fell silent.

**Fix.** A server lists, writes and deletes there before it starts, and `doctor` does the same. A host writes there in its first proof of the store, and passes no proof until that has succeeded. So it stays unready, logs the prefix, and joins by itself once its keys are widened.

**What was rejected.** A trial at the host's start would have to be skipped in an outage of the store, or keep the host from clearing its dead mounts.

**What failed.** At first only a host's own proofs had the trial, and the test still mounted a session there. A server had proved itself to the host, which stands for both directions. The host now makes the trial before it accepts a proof too.

**What is left.** Keys that are narrowed under a running node are found out only when they are needed. A host that may write there and not delete joins all the same. It loses no lease, but its empty signs stay until it has died.

**Tests.** `scenarios/stores/test_narrow_keys.py`.

**Cost.** Three requests at a server's start, and two at a host's, beside those that it makes anyway.
