# A host that stalled for 5 s could lose its leases

**Found by** a review of the manual, which changed the limit from 8 s to 5 to fit the code. A later review objected that this widened a loss.

**How it showed.** A host was frozen for 7.6 s while a `sync` waited for it. In seven of eight runs the `sync` failed.

**Cause.** The term of 7 s runs from the last heartbeat, which can be 2 s older than the stall. The probe's 1.5 s added nothing for a caller who was already waiting, since its probes had been running meanwhile.

**Fix.** A host is dead only once it has surely been stalled for 8 s. A stall began before the next heartbeat was due, and before any later probe that went unanswered, so the earlier of those counts. A port at which nothing listens shows that there is no stall, so a killed host is noticed as soon as before. A call waits out the difference, and is not refused: a lease that shows as lapsed can still be resumed at the first try. A peer that is asked for its verdict applies the same rule.

**What was rejected.** A term of 10 s is simpler, but callers of a frozen host would then wait over the promised 10 s.

**What failed.** At first any answer to a call restarted the 8 s, and only probes that timed out counted. Two existing tests failed: a fork was `unavailable` where it should be `held`, and an expiry on a host with no route came late. By reading, a stranger's refusals at a dead host's port would also have kept its leases for ever.

**A second fix.** An independent test found three ways to lose a lease in 7.5 s all the same. A killed server's refusal of a probe that it should pass on was taken for the host's, so only the direct route counts now. Probes of a host that could never be called dated its stall too early, so none counts if one failed before it was last heard. And a [sign that a host sends itself](host-without-store-lapses-under-new-servers.md) did not count as hearing it.

**A third fix.** Behind a firewall that rejects the leader's calls, a stalled host looked killed, and 5 s could still do. So could 7 s in a cut, just before a sign was due. [One rule](../one-rule-for-a-lapse.md) has replaced all of the above, and gave up the 8 s for a killed host. Its tests are `test_a_host_behind_a_rejecting_firewall_may_stall_for_8_s` and `a_stall_of_under_8_s_ends_no_lease_in_a_cut_of_either_kind`.

**Test.** `a_host_that_stalls_for_under_8_s_keeps_its_leases` in `crates/testbed/sim/tests/lost_hosts.rs`. On real processes the same freeze ended none of eight leases.

**Cost.** In the simulation, a frozen host's caller runs again after 8.8 s in the median of 400 seeds and 9.5 s at worst. It was 6.9 and 7.5 s in 30 seeds. A machine that vanishes counts as frozen.
