# Room that gathered for a large spawn went to the wrong calls

**Found by** the independent test that followed the manual, and the independent test of the control plane.

**How it showed.** Beside 8 free places, a search's verifier waited 30 s behind a second search that could not start until the first had ended. After such 30 s, plain spawns took the places that had gathered.

**Cause.** A gathering call closed its scope to everyone, and a stall opened it to every running trial.

**Fix.** Waiting calls of running trials may always use the kept places. A start that waits for other starts to end keeps no place from them. A stall lets only waiting calls pass.

**Tests.** `test_a_waiting_start_leaves_the_kept_places_to_running_trials` in `scenarios/queueing/test_room_for_forks.py`, and `test_places_stay_kept_for_a_large_spawn_while_no_lease_ends` in `scenarios/queueing/test_order.py`. [The new policy](../one-rule-for-the-queue.md) replaced the second with `test_places_stay_kept_for_a_large_spawn_while_leases_are_ending`.
