# A restored snapshot takes the original's hosts for its own

**Found by** a tester of 0.8.

**How it showed.** A snapshot of a running cluster was adopted at another address. Its server listed the original's host as up, and the sessions that had been mounted stayed `held`. The original was unharmed.

**Cause,** by reading. A probe needs no proof of the same store, and its answer counts as a heartbeat.

**Open.** No fix has been tried. Once a host's process has failed that proof, its answers to probes could count as failures.

**Test.** `test_a_snapshots_leases_lapse_beside_the_originals_hosts` is an expected failure.
