# A dead host's last sign of life seemed to stay in the store

**Found by** `a_host_that_dies_unheard_loses_its_leases_and_leaves_nothing_in_the_store`, on seed 5 and later on seed 3, each time after another change had moved its random draws.

**How it showed.** One empty object of the killed host was still there 10 s after its lease had ended.

**A wrong guess.** Servers listed and deleted signs only while they missed a host, which ends about 2 s after it is found dead. We took it that no listing had fallen in between, and added one more. Seed 5 then passed, but we had not looked at the listings. That one stays, since a slow store can leave such a gap.

**Cause.** A trace of seed 3 showed the dead host's next sign falling due 12 s later, just as the test healed the cut. That fits a heartbeat which the cut had held up. A server cannot tell that from a fresh one, and rightly waits again before it deletes anything. So the test was wrong.

**Fix.** The test gives the servers the same 10 s before it heals the cut, and then looks again as before.

**Why one case allows 26 s.** The test also still heals the cut at once. A cut that rejects holds no heartbeat back, so that case keeps its 10 s. One that drops packets can deliver a dead host's last heartbeat as it heals. That heartbeat promises a sign within 12 s, and a host has 4 s to write one, so the host is dead again 16 s later. The same 10 s come after that.

**Test.** That one, in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** One listing for each server, after each silence of hosts.
