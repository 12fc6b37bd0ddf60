# A restored snapshot took the original's hosts for its own

**Found by** a tester of 0.8.

**How it showed.** A snapshot of a running cluster was adopted at another address. Its server listed the original's host as up, and the sessions that had been mounted stayed `held`. The original was unharmed.

**Cause.** A probe needs no proof of the same store, so that a host which has lost the store keeps its leases under a new server. Its answer counted as a heartbeat.

**Fix.** A host that a server knows only from a probe is asked for that proof. If the proof shows another store, its answer claims no lease, and the usual rule for a lease that its host does not have applies. With no verdict in 3 s it is heard as before, so the doubt goes to the host.

**Test.** `test_a_snapshots_leases_lapse_beside_the_originals_hosts`. `test_a_host_without_the_store_keeps_its_leases_under_a_new_server` guards the other side.

**Cost.** Up to 3 s, once, for a host that has neither the store nor any way to call the server. The original's host logs the stranger.
