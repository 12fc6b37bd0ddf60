# A rival that was still queued outlived its reason

**Found by** seed 270 of the simulation, once a change to hosts' heartbeats had moved its random draws.

**How it showed.** The store sent 1.51 times the distinct bytes of a base, where 1.5 is allowed. One of two hosts had a narrow link. Such a run gives 1.44 by design, since the other host avoids it, and 175 other seeds of that kind all did.

**Cause.** A peer's first answer took a little long on the narrow link, so the host passed it over and asked the store too. That read was a guess, and waited in the host's queue. The peer answered a moment later, but nothing withdrew the rival. When a program came to need the block, both transfers started.

**Fix.** A rival that has not left the queue is dropped once the late peer has answered or begun to send. The seed then gives 1.44.

**What failed.** The first guess was the host's trial of the store every 30 s. Leaving it out spared nine reads, but those are cut short anyway, and the seed still failed. A first fix kept the rival while any transfer of the block was in flight, the peer's own included, and gave 1.497.

**Test.** `every_seed_keeps_the_promises` in `crates/testbed/sim/tests/seeds.rs`, for as long as that seed keeps its draws.
