# A dead host's last sign of life could stay in the store

**Found by** seed 5 of `a_host_that_dies_unheard_loses_its_leases_and_leaves_nothing_in_the_store`, once another change had moved its random draws.

**How it showed.** One empty object of the killed host was still there 10 s after its lease had ended.

**Cause.** By reading, servers listed and deleted signs only while they missed a host. That ends about 2 s after the host is found dead, and no listing need fall in between.

**Fix.** One more listing follows.

**Test.** That one, in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** One listing for each server, after each silence of hosts.
