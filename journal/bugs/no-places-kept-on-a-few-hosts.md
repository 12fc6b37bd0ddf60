# No places are kept on the hosts that alone can take some trials

**Found by** reading the policy.

**How it showed.** Four trials fill the one host that they name, beside an empty one. A fork that names the same host waits for ever.

**Cause.** Kept places and the rule for deadlocks apply to the cluster and to a team's limit, and to no smaller set of hosts.

**Fix.** None yet, and none was built. Leaders would have to report their starts by host. A server also cannot tell whether a start with `--host` will bind its forks to that host, and if it does not, places kept there stand idle. For a set that limits define it can tell, since forks inherit limits.

**Tests.** `test_trials_that_need_one_host_leave_room_there_for_their_forks` in `scenarios/queueing/test_room_for_forks.py` is an expected failure.
