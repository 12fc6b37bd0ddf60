# Calls for one host changed who got the others

**Found by** the independent test of the core, as two bugs.

| how it showed | cause | fix |
|---|---|---|
| Behind 260 calls for a full host, one for an empty host waited for ever. | Only a team's first 256 calls at each server were judged. | The first calls for each set of hosts are judged too, for up to 4,096 sets. |
| A team of weight 1 queued a spawn that did not fit on its host. It then started 72 trials, and one of weight 3 none. | A call's turn passed to all of its team's older calls, and this turn lasted. | A turn for some hosts passes only to calls for the same hosts. |

**Cost.** A report can have one more ticket for each set of hosts that a team waits for.

**Tests.** `a_long_line_for_one_host_hides_no_call_for_another` in `sim/sharing`, and the last row of `lasting_leases_and_bound_trials`.
