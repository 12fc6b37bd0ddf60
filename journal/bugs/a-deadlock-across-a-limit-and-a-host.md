# A deadlock that spans a team's limit and a host is never broken

**Found by** the simulation: `trials_that_need_one_host_end_through_every_fault` hung on 2 of 44 seeds. We suspected the new roll-backs, and were wrong.
A later commit passed 168 seeds in a row, which proved nothing, since any change of timing gives each seed another history. So we built the old commit again, and printed the queue's last plan.

**Cause.** Both seeds end alike. A team has a limit of 6, and `host-0` has 4 places.

| who | holds | waits for |
|---|---|---|
| a wide trial that could run anywhere | the last place on `host-0`, and one of the team's 6 | 5 more of the team's, of which 4 are free |
| the same team's trial that needs `host-0` | another place there, and one of the team's 6 | a place on `host-0`, for its verifier |

Two other trials fill the host, and wait for it too. The policy keeps a place on such a host, but counts only the starts that are bound to it, "since the others can finish without these hosts".
That is false if the other's fork waits for a limit which a bound trial uses. And deadlocks are sought in one extent at a time: the cluster, a team or a pool. Each of those alone has room.
The rules involved are older than this release.

**Fix.** In [the new policy](../one-rule-for-the-queue.md) one reduction looks at limits and hosts together, and a call can name the leases that its trial holds.

**Tests.** `test_a_deadlock_across_a_limit_and_a_host_is_broken`, and `greedy_trials_never_stand_still_and_only_deadlocked_ones_are_refused` in `sim/sharing`.
