# One team's headroom shut the cluster to all others

**Found by** the independent test of the control plane.

**How it showed.** With one of 32 places used, a call waited with `headroom=32`. No other team could start a trial.

**Cause.** A call that only its own headroom held up closed the cluster like any other.

**Fix.** Such a call holds back only its own team's starts. That alone would let busy teams starve it. So it also starts if its team has no trial, and no running trial has asked for more than the kept places. The others can then finish in the kept places, and room gathers for its forks.

**What was rejected.** Capping the headroom at the team's limit misses teams with none. Counting only the team's own starts lets two teams with the same headroom deadlock.

**Later.** By reasoning, a steady stream of other teams' trials with a smaller headroom, but more than is kept, could keep a larger one waiting. A team that has no trial now holds back those starts too, unless one of them is lasting. The unit test `headroom` has the case.

**Tests.** `test_one_teams_headroom_holds_back_no_other_team` in `scenarios/queueing/test_room_for_forks.py`, and `each_rule`.
