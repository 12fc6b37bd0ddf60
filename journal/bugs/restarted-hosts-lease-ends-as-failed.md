# A restarted host's lease ended as `failed`

**Found by** the recorded load of the second independent test of the core.

**How it showed.** One of two servers was frozen, and a host was killed and restarted. Four of its eight leases got the cause `failed`, and not `host_lost`.

**Cause.** The new process said that it did not have the lease while its first heartbeat still waited at the frozen server. So the leader took the old process for alive.

**Fix.** A leader that hears that answer asks the host which run it is.

**A second fix.** That mended only a save. A repeated `resume` met the same refusal by another path, and 18 of 64 such leases ended as `failed`. Now [every answer of a host names its run](../one-rule-for-a-lapse.md), and the extra call is gone. `a_repeated_resume_that_meets_a_restarted_host_ends_its_lease_as_lost` has that case.

**Test.** `a_restarted_host_is_known_to_be_lost_before_its_first_heartbeat` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** About a dozen bytes in each answer.
