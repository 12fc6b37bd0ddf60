# Hosts that started together read the same blocks

**Found by** seed 20 of the simulation, once three more requests at a server's start had moved its random draws.

**How it showed.** Five new hosts read 1.7 times the distinct bytes of a base from the store, where 1.5 is allowed. It was the only one of 180 seeds of that overload to fail.

**Cause.** A host learns its peers from the answer to a heartbeat. Four hosts were answered 5 ms before the fifth was heard, and so shared their caches without it until their next heartbeats, 2 s later.

**Fix.** A host sends its second heartbeat 0.1 s after its first. In that seed all five then knew each other before the load began, and all 180 seeds passed.

**What is left.** Hosts that have long been running still hear of a new one up to 2 s late.

**Test.** `every_seed_keeps_the_promises` in `crates/testbed/sim/tests/seeds.rs`.

**Cost.** One heartbeat at each start of a host.
