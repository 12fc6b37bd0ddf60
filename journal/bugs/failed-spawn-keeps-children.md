# A failed spawn left children mounted, and a later copy returned them expired

**Found by** the independent test of the control plane.

**How it showed.** A spawn of 8 needed two hosts, of which one had just died. It failed and named no child, yet 4 stayed mounted for good. With `ttl=10` and the host back after 15 s, it succeeded with 4 children that had expired.

**Cause.** Only the failed host's leases were given back. The others' terms began when their own host answered.

**Fix.** A call's leases count as being mounted until the whole call has an outcome, so their terms begin together. If it fails and no answer can have disclosed them, all are withdrawn. A repeat that must queue for some of its leases gives back the rest too.

**What is left.** A caller that gives up while its last copy succeeds still leaves mounts. Only a `ttl` or a repeat ends those.

**Tests.** `test_a_spawn_that_fails_on_one_host_leaves_no_child_mounted` and `test_a_spawn_that_waited_for_a_host_has_live_children` in `scenarios/queueing/test_absent_hosts.py`.
