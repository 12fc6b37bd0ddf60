# A reload of a user's host lets programs past the top directory's mode

**Found by** an independent review of [the fix that keeps a private mount through a reload](reload-of-users-host-ends-private-mount.md), which caused it.

**How it showed.** Programs polled `access` on a top directory of mode 000, 300 or 600. Each of 12 was let in some 4 to 8 times in 8 reloads. `stat` always gave the true mode.

**Cause.** To get into a mount that it has adopted, the host gives the kernel false attributes that expire at once. The kernel keeps one copy for all callers, so a check that runs at that moment uses it too.

**Fix.** A host hands its successor a descriptor inside each mount. The false answer remained for mounts of 0.4, and went when nodes began to [refuse earlier releases](../one-release-at-a-time.md).

**Test.** `test_a_reload_of_a_users_host_lets_nobody_into_a_private_mount` in `scenarios/nodes/test_reloads.py`.
