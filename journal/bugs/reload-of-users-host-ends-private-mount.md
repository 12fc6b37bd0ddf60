# A reload of an ordinary user's host ended its private mounts

**Found by** a later independent test of operators' tools.

**How it showed.** A host that was not root had a mount whose top directory it could not read. After SIGUSR2 the new program logged "Permission denied", and the lease ended.

**Cause.** A mount's root is opened before it shows a workspace, so no mode matters. A successor opens it again, against the real mode.

**Fix.** The running program asks whether it may read each root, and refuses the upgrade if not.

**What is left.** The upgrade is refused, and not made to work: the root's descriptor lives in a table of its own, which an `exec` closes. An earlier release does not ask, and a mode that changes after the question is not seen.

**Test.** `test_a_users_host_refuses_a_reload_that_would_end_a_private_mount` in `scenarios/test_reloads.py`.

**Cost.** One more call for each mount in a hand-over.
