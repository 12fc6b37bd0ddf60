# A closed shard stopped every team that had a limit

**Found by** the independent test of operators' tools.

**How it showed.** With one shard closed by damage, a team that used 0 of 100 leases got `over_quota` on the sound ones.

**Cause.** Every limit was 0 until all shards had been counted.

**Fix.** The server that finds a shard closed counts its leases from the hosts' heartbeats.

**Tests.** `test_a_closed_shard_stops_no_team_on_the_others` in `scenarios/queueing/test_team_limits.py`.
