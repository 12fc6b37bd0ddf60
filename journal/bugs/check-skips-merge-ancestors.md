# `check` passed a store that had lost a merge's ancestor

**Found by** the independent test of operators' tools.

**How it showed.** A session was merged into other families and deleted, and its packs were lost. `check` exited 0, and the next merge was `corrupt`.

**Cause.** Families were found by listing sessions, and this one had none left.

**Fix.** `check` also visits each family that a visited one has pinned for a merge, and so on from there. It names no file of such a family, which the caller's token may not cover.

**Test.** `test_check_reads_the_merge_ancestors_in_a_family_with_no_session` in `scenarios/stores/test_restores.py`.

**Cost.** `check S` also reads the families that S's family has merged from, and reports their damage.
