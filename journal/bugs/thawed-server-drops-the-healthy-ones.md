# A server that woke in a split rejoined, and dropped the healthy ones

**Found by** a run of the scenarios under load, in which `test_a_killed_hosts_leases_lapse_soon_in_a_split` hung.

**How it showed.** One of three servers was frozen until it was dropped, then cut off from the others, and thawed. It joined the roster at once, and 2.7 s later it dropped both of the others. Their callers were `unavailable` for as long as the cut lasted. Ten copies of that test on eight cores, beside 16 busy loops, failed six times.

**Cause.** There were two.

1. Silence is counted in a server's own ticks, so a frozen one counts none. Its links still looked as sound as before the freeze, and it passed its probation with no new answer. That needs 2 s of sound links before the freeze, which probably only a slow machine gave the test.
2. A server that reaches no peer waits 3 s, so that the others can drop it first. But they also give 3 s to a member that they have never heard, and they count from the later moment at which they read the roster. So a server that was cut off as it joined tended to win, frozen or not.

**Fix.** Probation starts when a server finds that it has been dropped. And one that reaches no peer drops nobody in its first 4.5 s as a member, which gives the others their usual lead of 1.5 s. A peer at whose port nothing listens is exempt, so one server brings a dead cluster back as soon as before.

**What was rejected.** The existing count of failed pings cannot stand for "nothing listens". A silent connection fails in the end too, with all of its pings at once.

**Tests.** `a_server_that_is_cut_off_as_it_joins_drops_nobody` in `crates/testbed/sim/tests/failover.rs` forces the second cause. The simulation cannot show the first, since a frozen process's timers go on there, so its test is in `failure_detector.rs`. The same ten copies of the scenario all pass.

**Cost.** If all of a new member's peers fall silent, it takes over after up to 4.5 s, not 3. A server that was dropped while frozen is back 2 s after it wakes.
