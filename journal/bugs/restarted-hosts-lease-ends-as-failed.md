# A restarted host's lease ended as `failed`

**Found by** the recorded load of the second independent test of the core.

**How it showed.** One of two servers was frozen, and a host was killed and restarted. Four of its eight leases got the cause `failed`, and not `host_lost`.

**Cause.** The new process said that it did not have the lease while its first heartbeat still waited at the frozen server. So the leader took the old process for alive.

**Fix.** A leader that hears that answer asks the host which run it is.

**Test.** `a_restarted_host_is_known_to_be_lost_before_its_first_heartbeat` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** One call, which a host's leases share.
