# A repeated call skipped its team's limit and the queue

**Found by** the independent test of the control plane.

**How it showed.** A host was killed and came back after 5 s. Five waiting spawns of 4 left a team with 20 leases under a limit of 4. A `resume --wait` that had tried a dead host was never queued, and gave up after 30 s.

**Cause.** A call whose key was used got no ticket. But a key is used even if its leases were given back, and its repeat then acquires them again.

**Fix.** A repeat has a ticket for as many leases as were given back, and its transaction acquires no more than that. Sessions keep their places while their call moves them between hosts.

**Tests.** `test_a_call_that_tried_a_dead_host_keeps_to_the_limit` in `scenarios/queueing/test_team_limits.py`, and `test_a_call_that_tried_a_dead_host_is_queued` in `scenarios/queueing/test_absent_hosts.py`.
