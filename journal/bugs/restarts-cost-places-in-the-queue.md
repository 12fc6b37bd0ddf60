# A restart of the servers cost three kinds of call their places

**Found by** the independent test of the core.

| how it showed | cause | fix |
|---|---|---|
| Twelve siblings had each gone on in a fork. After a restart new trials took the kept places, and no verifier ran. | A fork became its trial's start only in memory. | The index names each lease's parent. A new leader counts every fork whose parent has no lease as a start. |
| A drained session was first in line, and then behind 20 new trials. | Its kept place was only in memory. | A resume that joined within 10 s of losing its lease counts as a running trial's call. |
| `resume --wait` ended as `unavailable` while the only server was down for 40 s. | Each poll had the client's timeout, and any answer without `queued` ended the wait. | Both clients keep a queued call waiting through `unavailable`. |

**What was rejected.** To store each change of role would cost a commit for each pause in a family.

**Cost.** After a failover, sixteen forks of one paused parent count as sixteen starts until they end. A move whose leader has changed is held to its team's limit, since nothing shows that its place is still counted. A call that has queued now also waits for a host that keeps failing its mount as `unavailable`.

**Tests.** `trials_that_went_on_in_forks_still_count_after_a_restart` and `a_waiting_move_stays_first_although_every_server_is_down_for_long` in `sim/sharing`, and `scenarios/queueing/test_outages.py`.
