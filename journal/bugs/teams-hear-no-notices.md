# A team's client heard of no drain

**Seen.** Once trials waited a minute for a silent host, the one test that runs Harbor with a team's token got `unavailable` after 30 s, and not `fenced`.

**Cause.** `notices` names no family, and was not among the calls that a team may make without one. The client takes a refusal quietly, since a family's token gets it too. So a team's idle workspaces stayed on a draining host until their next reply or the deadline. Those with `carry_on` left a dead host only when the lease lapsed. Every test of moves used the admin's token.

**Fix.** Teams may ask. They already see the hosts, and whether each is draining.

**Left.** A family's token still may not. Its workspaces hear of a drain only in replies, and their calls give up at the client's timeout.

**Tests.** `test_a_teams_idle_workspace_hears_of_a_drain`, and `test_harbor_scores_no_trial_whose_host_dies_under_it`.
