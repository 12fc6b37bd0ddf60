# `quota` missed a spawn that had returned

**Found by** the README's known issues.

**How it showed.** 8 of 20 answers just after a spawn left its children out.

**Cause.** A server answered from its copy of the others' counts, which is 0.1 s old.

**Fix.** It asks them. The last report stands for a server that is silent for 0.7 s.

**Tests.** `test_quota_counts_a_spawn_that_has_returned` in `scenarios/queueing/test_team_limits.py`.
