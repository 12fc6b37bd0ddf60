# `export` called a sound session `corrupt`

**Found by** the independent test of operators' tools.

**How it showed.** A base lost a node of its tree that the session had replaced. `check` passed the session and a mount read every file, but `export` failed.

**Cause.** To allow the read of another family's chunk, a server first walks the base's tree, and it passed that walk's error on.

**Fix.** After damage there it walks the session's own tree, as it does for what a merge has brought.

**Test.** `test_a_session_that_has_replaced_its_bases_damage_can_be_exported` in `scenarios/stores/test_check_lists.py`.

**Cost.** Such an export tries the base again in each call.
