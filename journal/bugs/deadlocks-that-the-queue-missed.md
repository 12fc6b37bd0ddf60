# Deadlocks that the queue missed, and calls that it held back for nothing

**Found by** testers of 0.8, and a review of its code. All ended with [the new policy](../one-rule-for-the-queue.md), whose rules these are.

| how it showed | cause | rule | test in `scenarios/queueing` |
|---|---|---|---|
| Six trials that each forked twice, within their headroom, waited for ever. | They split the kept places. | 6 | `test_trials_that_take_their_headroom_bit_by_bit_all_end` |
| Verifiers, and trials that kept earlier forks, waited for ever. | Only a fork's parent counted as held. | 1 | `test_a_deadlock_of_verifiers_is_broken`, `test_named_leases.py` |
| Forks for overlapping hosts, or beside a dead one, were never refused. | Each set of hosts was judged alone, and only while all were up. | 4 | `test_stuck_calls.py` |
| Small forks kept a deadlock alive. | One clock served all the calls of a scope. | 4 | `test_small_forks_keep_no_deadlock_alive` |
| A spawn that could not fit shut other teams out. | Room gathered for it for ever. | 3 | `test_a_spawn_that_cannot_fit_shuts_no_other_team_out` |
| A waiting start barred a host's kept places. | A host was barred to all or to none. | 3 | `test_a_waiting_start_bars_no_kept_place` |
| A trial that repeated its headroom waited for its own leases. | Any call with a headroom was a start. | 5 | `test_a_wide_trial_may_repeat_its_headroom` |

Two wide searches once stood still after a host died in mid-spawn. That was never reproduced. If the children that were placed again had taken the kept places, both searches held leases while they waited, and rule 4 now refuses one.
