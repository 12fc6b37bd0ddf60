# A place that is kept for a move is only in the leader's memory

**Found by** a review of the queue.

**How it showed.** After a drain and a restart of the leader, a move within 7 s was `over_quota`, and a waiting start had its place. And a session that was drained 18 s earlier passed an older start, once somebody had forked it.

**Cause.** A new leader knew of no kept place. To make up for that, a resume counted as a move if its session had been touched within 10 s, and a fork touches its parent.

**Fix.** The place's row [outlives its lease](../rolling-back.md#the-place), and the guess is gone.

**Tests.** `test_a_new_leader_keeps_a_drained_sessions_place` and `test_a_session_that_was_drained_long_ago_passes_no_start` in `scenarios/queueing/test_kept_places.py`.
