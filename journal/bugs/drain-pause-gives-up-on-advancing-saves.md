# `drain --pause` gives up while its host's saves are advancing

**Found by** the independent test of the operator's tools.

**How it showed.** Behind `--gbit-max 0.02`, 24 leases had 2 MiB unsaved each. With `--timeout 5` the drain exited 5 after 5 s, and hinted that something was out of reach. One lease with all 48 MiB drained in 23 s under the same timeout.

**Cause,** from reading. `call_advancing` in `crates/client/src/patience.rs` counts only a lease's own uploads as progress. A drain starts every save at once, so some wait for their turn past the timeout, and the first of those ends the drain.

**Fix.** A drain's pauses share one count of progress, which any upload and any finished pause raises. To have each pause watch all of the host's sessions would have cost the square of their number in calls.

**Test.** `test_a_drain_waits_while_any_save_of_its_host_advances` in `scenarios/nodes/test_drains.py`.

**Cost.** One stuck save is reported only after the others have ended.
