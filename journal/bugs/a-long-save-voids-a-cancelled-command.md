# An agent's own long save voided its zero

**Found by** the independent test of [the rule for time limits](../one-rule-for-time-limits.md).

**How it showed.** On a healthy store of 5 MB/s, a sealed trial's command wrote and synced 200 MB, and slept until Harbor's timeout. The trial had no score, since "an outage holds a command that was cancelled". An open session, or 1 MiB, gave a valid 0. Behind the same save, `get` and `put` were `unavailable` after their timeout, and so were `services` and `processes` if that was under 12 s.

**Cause.** Every answer waits at the output gate for the lease's own save, and four places took a long wait for an outage: the adapters' 30 s for a cancelled command, the client's 25 s for a signal, and its timeout for files and for looks. [An earlier fix](long-save-fails-a-look-at-services.md) had mended only polls, and only if bytes were uploaded in their first 12 s.

**Fix.** One rule, in `shim/long_saves.rs`: any call whose answer is at the gate is told to ask again, unless the store or the leader is failing. A poll is told after 12 s, and any other call after 2 s. A call with no empty answer of its own gets `unavailable` with the code `saving`, at which both clients start their timeout afresh. The adapters give a cancelled command no fixed time, and stop waiting only for a failed call or the host's word of a stall.

| option | why not |
|---|---|
| ask again only while uploads advance | a pack shows no progress in a link's buffers, or behind other leases' uploads |
| ask again unless the lease is stalled | a store that hangs on large requests is no stall, and the call would never end |
| answer sooner than 1 s | the gate drains only for an output that has waited a whole turn, so newer syncs could hold each repeat up for ever |
| count the rounds of signals that a command outlives | the outcome of `exec --sync` waits for a save that holds no signal up |

**Tests.** `scenarios/sealed/test_long_saves.py`.

**Cost.** A `put` that waits behind a save sends its piece again every 2 s. A cancelled command that no signal can end, with no stall, is waited for without a bound.
