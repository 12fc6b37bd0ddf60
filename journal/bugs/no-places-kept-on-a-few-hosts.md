# No places are kept on the hosts that alone can take some trials

**Found by** reading the policy.

**How it showed.** Four trials fill the one host that they name, beside an empty one. A fork that names the same host waits for ever.

**Cause.** Kept places and the rule for deadlocks apply to the cluster and to a team's limit, and to no smaller set of hosts.

**Fix.** A lease that is granted to a waiting call for some hosts is *bound*, and its row in the index names its host. Leaders report their bound starts by host. The policy then treats a call's hosts like a small cluster, with kept places, headroom, [lasting leases](start-beside-a-lasting-lease.md) and the rule for deadlocks. Sets of hosts may overlap: the youngest bound trial was let in beside all the older ones, so it can always finish.

**What was rejected.** Counting every start on the host would put all 3,000 hosts in every report of a storm, and trials that can go anywhere finish without that host. Subtracting the forks from a host's load needs no report until a queue forms, but that load is up to 2 s old. Counting by set loses the count whenever a host joins the set.

**Cost.** A server cannot tell whether a start with `--host` will fork on that host, so a quarter of a small host can stand idle, or its headroom. Reports and plans grow with the bound starts. That was not timed. Leases of calls that did not wait can still take the kept places, as they can in the cluster.

**Tests.** `test_trials_that_need_one_host_leave_room_there_for_their_forks` in `scenarios/queueing/test_room_for_forks.py`. In `sim/sharing`: `trials_that_all_fork_on_one_host_all_finish_although_every_server_restarts`, `a_deadlock_on_one_host_is_broken_while_the_others_are_busy` and `trials_that_need_one_host_end_through_every_fault`.

**Later.** The independent test of this fix found that a start which ends hands its role to the first fork of its family, which may be another trial's on another host. A deadlock on a set of hosts was also not broken while one of them was down. Both ended with [the new policy](../one-rule-for-the-queue.md): see `test_a_trial_that_goes_on_in_a_fork_still_counts_on_its_host` and `test_a_deadlock_beside_a_dead_host_is_broken`.
