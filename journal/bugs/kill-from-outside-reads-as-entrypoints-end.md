# A kill from outside got the lowest score

**Found by** an independent test of histories and leases.

**How it showed.** The machine killed a sample's container just after its scorer, or its process 1 at any time. The sample had `EntrypointEnded`, which a trainer counts against the agent.

**Cause.** The host told only one command of a loss, and said nothing of the cause with a service's end. A kill of process 1 was no loss to it at all.

**Fix.** The host [records whose doing each end was](../whose-doing-an-end-was.md), and tells every caller.

**Tests.** `test_inspect_does_not_blame_the_agent_for_a_kill_from_outside` and its twin for Harbor, in `scenarios/adapters/test_entrypoint_endings.py`.
