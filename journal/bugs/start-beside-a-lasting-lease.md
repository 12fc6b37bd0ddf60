# A start that waited for another team's long lease shut the cluster

**Found by** the independent test of the queue's new rules.

**How it showed.** One team had one of 16 places. Another's spawn of 12 would have left 3 where 4 are kept, so it waited, and stopped every other start until that lease ended.

**Cause.** A start that waits for other starts closes the cluster, so that their number falls. That assumes that they end.

**Why no rule on counts will do.** A lease that ends in a minute looks like one that never does. Closing the cluster shuts it for ever beside the second. Leaving it open starves the spawn beside a stream of the first. And letting the spawn in can deadlock both teams.

**Fix.** A lease that began before the middle of the start's wait is lasting. While the lasting leases alone keep it from leaving the kept places, it holds back only its own team. A lease that began *t* after it joined therefore closes the cluster for at most *t*. If trials take at most *D*, none is lasting after 2*D*, and the start is in by 3*D*. While trials are ending, room gathers as before for the first 30 s, so a busy cluster keeps its order.

**What was rejected.** Taking only leases older than the call for lasting fails as soon as a long lease passes it. Opening the cluster at a stall lets one call in, which ends the stall.

**Cost.** Beside long trials a large start can wait 3*D* where it waited *D*. A new leader takes every inherited lease for lasting.

**Later.** A spawn that would not fit beside the lasting leases even with no places kept still stopped every other team. In [the new policy](../one-rule-for-the-queue.md) the rule holds for every call and every lease. A test had demanded the opposite, that no call passes such a spawn for 45 s. Its heir is `test_places_stay_kept_for_a_large_spawn_while_leases_are_ending`. The trials that pass it early in its wait soon count as lasting too, so it can gather again until they end. The simulation at first overlooked that, and demanded that all of eight pass.

**Tests.** `test_a_start_that_waits_for_a_lasting_lease_shuts_no_cluster` in `scenarios/queueing/test_what_waiters_hold.py`, and `a_start_beside_lasting_leases_stops_no_other_team_and_is_not_starved` in `sim/sharing`.
