# A server that could not call out kept its shards

**Found by** the independent test of histories.

**How it showed.** One of three servers could be called and reached the store, but its own calls to servers and hosts were dropped. Syncs in its shards hung for as long as that lasted, and it dropped a healthy server from the roster every 3.5 s.

**Cause.** Only silence or a lost store got a server dropped, and this one answered every ping. The simulation could not show it, since its cuts stop packets in one direction, and so stop answers too.

**Fix.** The flag by which a ping's answer says that the store is lost now also says that the server's own calls reach nobody. Its peers drop it for either, those of earlier releases too. It cannot rejoin until it can call them.

**What was rejected.** Refusing pings would have needed no flag, but after a general outage of the network every server would refuse every other.

**What is left.** On real processes and an overloaded machine, the first syncs after the cut can still pass the promised 3 s. The longest took 1.9 to 3.5 s in 16 runs, and 5.8 s in one. In the twelve of those runs whose logs were kept, the server was dropped within 2.2 s, and one slow sync began after that. Its cause was not found.

**A second fix.** Timing every sync showed that each one after the drop took 0.8 to 1.05 s, in all of 20 runs. The dropped server passed the call on, waited 0.25 s, and then tried a greeting for 0.5 s, anew for every call. It now sends a plain ping beside each that asks to be called back, and so can refuse at once. `a_dropped_server_that_can_call_nobody_refuses_at_once` shows it.

**Test.** `a_leader_that_can_be_called_and_can_call_nobody` in `crates/testbed/sim/tests/lost_hosts.rs`. The simulated network can now block calls and pass answers. `test_a_leader_that_cannot_call_out_delays_no_sync_for_long` in `scenarios/nodes/test_mute_servers.py` holds the real program to 3 s. It was an expected failure that could also pass, and is now a plain test, so a return of the slow sync fails the suite and leaves the nodes' logs. With a high weight for the cores, the longest sync of each of 30 runs took 1.84 to 2.17 s, under a load of 100 on 32 cores.

**Cost.** A dropped server sends twice as many pings.
