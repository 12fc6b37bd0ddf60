# A new leader counted the leases of a host that had restarted

**Found by** the independent test of the queue's new rules.

**How it showed.** After a server and a host had both restarted, the empty cluster was full for 15 s, and the team was over its limit for ten minutes.

**Cause.** A new leader takes each lease of its index to be running, and its audit looked only at silence.

**Fix.** It follows each inherited lease until that is claimed. If another run of its host is heard and the lease has lapsed, it leaves the cluster's count at once, and its team's once the time for a move has passed. A later resume has no place and is held to the limit. A host that is only silent keeps its places, since it may return with them.

**Cost.** A new leader reads the session of each lease that no heartbeat has claimed after 2 s.

**Tests.** `after_a_restart_of_all_servers_only_the_leases_of_restarted_hosts_stop_counting` in `sim/sharing` has the bound of 6 s for the cluster's places, in simulated time. `test_the_leases_of_a_restarted_host_take_no_places` had that bound on the wall clock, and now tests the team's count.
