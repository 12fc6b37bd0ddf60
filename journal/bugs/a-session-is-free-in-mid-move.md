# Nothing holds a session between a move's two commits

**Found by** the tester of [the new moves](../moves-decided-by-the-cluster.md), which brought it.

**How it showed.** In a drain, waiting resumes took 8 of 24 live sessions, whose trials were fenced. A `delete` without force removed 9 and 14 of 24, with their files. In release 0.8 it removed none.

**Cause.** A move releases its lease in one commit and grants the next in another.

**Fix.** The commit that pauses the lease leaves a row, and the session is `held` until a mount has been given, the move is refused for good, or nobody has repeated it for a minute of a leader's term. `--force` and `--takeover` pass the hold. An E2B front takes over when it wakes a sandbox that has no holder, since a pause may have overtaken a move.

**On the way.** The first fix counted running calls in the leader's memory, so the session was free if that leader died between the commits. It also refused a forced delete. That count remains, for a call that takes over a minute. The second dated the pause by the session's `touched`, and a tester found that each fork or merge then renewed the hold. The row now has its own time and position.

**Test.** `scenarios/sessions/test_sessions_in_mid_move.py` kills the leader as it sends the second commit. `a_move_that_nobody_finishes_holds_its_session_for_a_minute_of_each_term` has the bound.

**Cost.** A row of about 15 bytes, and one more read where a session without a holder is resumed, merged into or deleted. A move that was abandoned holds its session for the first minute of each later term, until somebody resumes it or merges into it.
