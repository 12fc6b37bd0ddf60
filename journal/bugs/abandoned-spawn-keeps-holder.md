# A spawn that nobody repeated left a holder past its term

**Found by** the recorded check of promises under faults.

**How it showed.** The store stood still for 7 s, and a `spawn --ttl` ended `unavailable`. Its commit landed later. Nothing was mounted, but a bare fork of the child was `held` for good. `@saved`, a resume and a delete worked. 9e01e68 does the same.

**Cause.** There were two. `carry_out` returned when the commit outlasted its wait, so no host heard of the lease and nothing gave it back. And a host that is asked to save a lease that it never had waits 0.5 s for it, and then withdraws it. The leader found the lease lapsed after 0.3 s and hung up, so the host never got that far.

**Fix.** The leader keeps such leases as *stranded*. Once its log has caught up and 7 s have passed with no repeat, it withdraws them, and a later repeat acquires them again. Meanwhile a bare fork goes on without them.

A leader that dies forgets its stranded leases. So a call that asks a live host to save now lets it answer, and then waits up to a second for the host's own word on whether it ever mounted the lease.

**What was rejected.** Withdrawing at once would double what a slow store is sent, at each retry. Letting the term expire would end a lease whose caller was still retrying, and would mark the session as having lost writes.

**After a change of leader,** `show` used to name such a holder, as lapsed. Listings now leave out a lease that has saved nothing, and that its host has not claimed in a whole term of heartbeats. To withdraw them all, a new leader would have to read every session of its shard. `test_a_new_leader_shows_no_holder_that_never_mounted` in `scenarios/sessions/test_resumes_of_dead_leaders.py` covers it.

**Tests.** `test_a_spawn_that_is_not_repeated_leaves_no_holder` and `test_a_lease_that_its_leader_never_delivered_holds_up_no_fork` in `scenarios/sessions/test_unfinished_resumes.py`.

**Cost.** A `fenced` for a lease that a live host of 9e01e68 has dropped takes up to a second longer, since that host sends no word.
