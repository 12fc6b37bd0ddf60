# A test of forwarding lost uploads to its own service's backlog

**Found by** a run of all scenarios on an overloaded machine.

**How it showed.** One of the 58 uploads of `test_an_upload_waits_for_its_service_after_its_caller_has_gone` never reached its service. Eight copies on two cores failed twice, with 6 and 3 missing.

**Cause.** The test opened all its connections at once, and BusyBox's `nc` has a short backlog. The container's `SyncookiesFailed` was 6 and 3 in those runs, and 0 in the others. So the kernel had reset them, before the service had accepted any of them.

**Fix.** The test opens each connection once the last was accepted. Its sizes, its 55 s and its assertion are as they were, and all 58 still wait together.

**A wrong guess.** We first feared that racing appends to the list of sizes had lost a line.
