# A refused `resume --owner` still recorded its owner

**Found by** a review of the fixes.

**How it showed.** `resume --owner` of an image's session exited 2. So did each later `fork --resume`, which named no owner.

**Cause.** The owner is stored with the lease, in the commit that comes before the mount, and forks inherit it. Withdrawing a lease that no host could mount left it there.

**Fix.** The call that withdraws its lease puts back the terms that it replaced.

**What is left.** They are kept in that call's memory. If its server dies first, the resume ends as `unavailable` and its owner stays until the next one.

**Tests.** `a_resume_that_mounts_nothing_leaves_the_owner_that_forks_inherit` in `crates/control/server/tests/sessions/endings.rs`, and `test_a_refused_resume_changes_no_owner` in `scenarios/nodes/test_mistaken_identities.py`.

**Cost.** None.
