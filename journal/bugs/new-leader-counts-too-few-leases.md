# A new leader counted too few leases

**Found by** the independent test of the control plane, and the README's known issues.

**How it showed.** After a failover, waiting spawns took a team from 20 to 32 leases under a limit of 24. A server that restarted beside a frozen host counted 3 of its 8 leases. After a restart of all servers none of them counted.

**Cause.** A leader learned of leases only from heartbeats. Until then it took the larger of its own count and its predecessor's, which hid its new grants.

**Fix.** The commit that grants a lease adds it to an index in the ledger, and the one that ends it takes it out. A new leader reads the index before it judges a call. Heartbeats still add the leases that an earlier release granted.

**What was rejected.** Adding new grants to the old count, and telling new servers of silent hosts, would still fail when every server restarts.

**Cost.** One small row for each lease. It was not timed.

**Tests.** `test_waiting_calls_keep_to_the_limit_in_a_failover` and `test_a_restarted_server_counts_the_leases_of_a_silent_host` and `test_a_host_that_returns_to_new_servers_takes_no_team_past_its_limit` in `scenarios/queueing/test_team_limits.py`.
