# A waiting drain misses a lost lease whose session is deleted

**Open.** No fix has been built.

**Found by** the independent test of operators' tools.

**How it showed.** A host stalled under `drain --wait`. The trainer heard `fenced` with `host_lost`, and deleted the session. The drain exited 0 and named nothing.

**Cause.** The drain learns how a lease ended from a `sync`, once the lease has left its host's list. A deleted session's rows may go at any time, so the answer is then always `deleted`.

**What was weighed.** `cluster status` has the latest endings, but only some, and only until their server restarts, so it would make the miss rarer and not end it. Naming every deleted lease would fail each drain beside trainers that pause and delete. A sound fix stores a draining host's losses in rows of their own. No session that exists lacks a write that the drain does not name.

**Test.** `test_a_waiting_drain_names_a_lost_lease_of_a_deleted_session` is an expected failure.
