# An endless loop of saves took fifteen times its limit

**Found by** CI, in `test_each_of_inspects_limits_ends_an_endless_loop_of_saves`. No release had it.

**How it showed.** Three loops with limits of 2 s ran for 30 to 31 s, where the manual says 20.

**Cause.** [The grace](harbor-limits-count-ordinary-latency.md) bounded only the price of waits, which is their first 100 ms. The rest was excused on top. The test's store takes 60 ms, but a save that meets another's commit waits for two trips, and the stand-in syncs each object to a shared disk. So saves took 104 ms on average and the loops 24 to 25 s even when the test passed. With a store of 100 ms, a loop took 30.6 s, of which 10.3 were over the price.

**Wrong guesses.** No outage was counted, and the container's start is not in that time.

**Fix.** A limit leaves out the longer of what it would with no grace, and all its waits up to the grace. The same loops take 20.1 to 20.2 s on either store, also beside four busy loops for each core. On a host, outages come on top, so that none causes a timeout. A framework's limit counts them in, since a timeout after an outage has no score anyway.

**Cost.** Where saves take over 100 ms, fewer of them fit into a limit: at 150 ms about 660 in 10 s, by arithmetic, where 1,000 did. So a right solution in between is now timed out, and `docs/outcomes.md` promises less of a `grace` than it did. Where a save takes over a second, its price alone lets a loop run for over ten times its limit. That was so before, and `docs/python.md` now says it.

**Two more causes of chance failures.** With three busy loops for each core, `test_harbors_limits_leave_out_the_stores_ordinary_latency` failed long before its grace was spent: a limit counts the time in which a program waits for a core. Such tests now run in a cgroup with more weight, and that one then used 3.8 s of its 10. The adapters' scenarios also keep their clusters in memory, since a stall of the disk is an outage and voids a trial.

**Tests.** `test_a_store_that_takes_longer_than_the_price_extends_no_grace` and `test_a_slow_store_uses_up_the_same_grace_and_a_queue_does_not` in `scenarios/adapters/test_ordinary_latency.py`, and the table in `grace.rs`.
