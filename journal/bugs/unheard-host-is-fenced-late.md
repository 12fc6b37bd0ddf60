# A host that dies while it is unheard is fenced late

**Found by** a review of the promises, whose "within 8 s" had gained an exception of 22 s.

**How it showed.** In the simulation, a host was cut off from the servers for over 30 s and then killed. Its caller heard `fenced` after 8.6 to 15.8 s in eight seeds.

**Cause.** The pause between [signs of life](outage-of-all-servers-ends-healthy-leases.md) grows to 12 s. A live host is silent for that long, so no rule can tell a dead one sooner. It then has 4 s to write, and a sign counts from when a server first reads it.

**What was tried.** With a fixed pause of 3 s, the same seeds took 4.3 to 7.1 s. But 100 unheard hosts then made 3,700 writes and deletes in their first minute. With the back-off they make 1,289, and 826 in the next. For 3,000 hosts that is 1,850 a second for as long as the servers are away, and `hosts_write_nothing_while_they_are_heard_and_ever_less_while_they_are_not` fails.

**Decision.** This is the cost of that fix, and the promise states it. Before the fix such a host was fenced sooner only because it had lost its leases while it was still alive.

**Test.** `a_host_that_dies_unheard_loses_its_leases_and_leaves_nothing_in_the_store` in `crates/testbed/sim/tests/signs_of_life.rs` holds the 22 s.
