# A full server expired leases that were being renewed

**Found by** a tester of 0.8.

**How it showed.** While a server turned connections away, six of six leases with a time to live of 5 s expired under living clients.

**Cause.** Terms stopped for a renewal that waited to be read, but not for one that could get no connection.

**Fix.** Every term stops while the callers' share of descriptors is full. Peers hear of it in pings, as they do of other held renewals.

**Test.** `test_a_full_server_expires_no_lease_that_is_being_renewed`.

**Cost.** An abandoned lease lasts for as long as any server stays full.
