# A resume straight after a pause skipped the limit

**Found by** the independent test of the control plane.

**How it showed.** A team with a limit of 0 went on getting leases.

**Cause.** A place is freed 25 ms after its lease ends, and any session that had a place passed for a move.

**Fix.** The ledger must also show a holder, or a last lease that was lost or drained.

**Tests.** `test_a_resume_straight_after_a_pause_keeps_to_the_limit` in `scenarios/queueing/test_team_limits.py`.
