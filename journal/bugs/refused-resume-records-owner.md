# A refused `resume --owner` still recorded its owner

**Found by** a review of the fixes.

**How it showed.** `resume --owner` of an image's session exited 2. So did each later `fork --resume`, which named no owner.

**Cause.** The owner is stored with the lease, in the commit that comes before the mount, and forks inherit it. Withdrawing a lease that no host could mount left it there.

**Fix.** Withdrawing a lease puts back the owner from before it.

**What the first fix missed.** It kept that owner in the call's memory, which dies with its server. It is now among the ledger's answers, written with the lease if the two differ. Nothing withdraws a dead leader's lease until some call needs the session. So a spawn also leaves out the owner of a lease that its host says it does not have.

**Tests.** `a_resume_that_mounts_nothing_leaves_the_owner_that_forks_inherit` in `crates/control/server/tests/sessions/endings.rs`, and `test_a_refused_resume_changes_no_owner` in `scenarios/nodes/test_mistaken_identities.py`.

`test_a_resume_whose_server_dies_changes_no_owner` in `scenarios/sessions/test_resumes_of_dead_leaders.py` kills the server.

**Cost.** A row for a week, for each resume that changes its session's owner.
