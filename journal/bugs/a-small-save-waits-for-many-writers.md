# A small save waited for the whole backlog of many heavy writers

**Found by** a developer, who was timing the stop of a host with 56 heavy writers.

**How it showed.** With a store of 40 MB/s, a quiet lease's `sync` of 1 MiB took 11.2, 13.2 and 13.8 s. At SIGTERM that lease was saved last.

**Cause.** The fair queue advanced its virtual time by at least one for each transfer that started. With more tenants than a pack has weight, that ran ahead of every backlog, and the queue served in order of arrival.

**Fix.** Each start advances it by the transfer's weight, divided among the tenants that wait. The same syncs then took 2.0, 2.5 and 2.7 s, and at SIGTERM the quiet lease was released after 2.6 s.

**Left.** The stop itself took 10 to 13 s before and after, which is the budget of unsaved memory at the store's rate. To shrink that budget at a drain's notice would shorten it, but stop the writers of commands that are still being scored.

**Tests.** `a_newcomer_waits_for_one_round_however_many_tenants_keep_a_backlog` and `newcomers_do_not_pass_a_backlog_for_ever`.
