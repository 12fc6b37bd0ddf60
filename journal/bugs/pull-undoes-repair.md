# A plain pull gave a repaired image's name back to the damaged base

**Found by** the independent test of outside reports.

**How it showed.** `pull --no-share` replaced a damaged base, which had a session and so could not be deleted. The next plain pull moved the name back to it.

**Cause.** A plain pull is an import whose key is the image's id. The repair used a fresh key, so the image's own key still led to the old base.

**Fix.** The commit that names the repair also gives it the image's key. Deleting a base forgets a key only if it still leads to that base. A plain pull checks the key again in the commit that names its base, so one that ran beside the repair is repeated, and does not undo it.

**What was rejected.** Preferring whichever base has the name would have left pulls under other names with the damaged one.

**Tests.** `plain_pulls_give_the_base_that_was_last_stored_afresh` in `crates/control/server/tests/sessions/names.rs`, and `test_a_plain_pull_gives_the_base_that_was_stored_afresh` in `python/tests/test_pull.py`.

**Cost.** None.

## A repair by 9e01e68

**Found by** the fourth independent test of operators' tools. That release left the image's key on the damaged base, so the first plain pull after the upgrade undid its repair.

**Fix.** A base does not say that it was a repair, and an import can claim any layers, so the name's holder is not trusted. Instead a pull that would move a name back from a later base with the same layers first checks its own base. If that is damaged, the pull stores the image afresh, and the new base gets the key.

**Test.** `scenarios/transfers/test_repaired_pulls.py`, in which an import stands in for the old repair. The tester's case, with the real 9e01e68, passes too.

**Cost.** Such a pull reads the whole base once, also when a name goes back from a base with refreshed git indexes to the plain one.

## A pull under a new name

That left a pull under a name that no repair has, which still gave the damaged base.

**Fix.** One rule replaces the comparison of layers: a pull that would give a further name to a base that was stored already first checks that base, and stores the image afresh if it is damaged. Such pulls of one image take turns, so of many under one name only the first reads it.

**Test.** `test_a_pull_under_another_name_keeps_an_old_repair`, in the same file.

**Cost.** A new name for a stored image, or a tag that moves back, reads the whole base once.
