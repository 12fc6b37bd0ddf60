# A split ended the leases of a host that had also lost the store

**Found by** the independent test of the fixes to leases and saves. [Signs of life](outage-of-all-servers-ends-healthy-leases.md) had brought it in.

**How it showed.** A host reached only a dropped server, and not the store. After 8 s a plain `delete` took its sessions.

**Cause.** Only the host wrote signs. The list by which a dropped server used to speak for it had been deleted as needless, and no test combined the two faults.

**Fix.** A server writes the sign for a heartbeat that some member has missed, if it is itself dropped or the host says that it has lost the store.

**Test.** `an_outsider_keeps_the_leases_of_a_host_that_has_also_lost_the_store` in `crates/testbed/sim/tests/lost_hosts.rs`.

**Cost.** A write and a delete in 6 s for each such host. The last sign stays until the host's run ends.
