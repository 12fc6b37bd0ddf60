# A plain pull gave a repaired image's name back to the damaged base

**Found by** the independent test of outside reports.

**How it showed.** `pull --no-share` replaced a damaged base, which had a session and so could not be deleted. The next plain pull moved the name back to it.

**Cause.** A plain pull is an import whose key is the image's id. The repair used a fresh key, so the image's own key still led to the old base.

**Fix.** The commit that names the repair also gives it the image's key. Deleting a base forgets a key only if it still leads to that base. A plain pull checks the key again in the commit that names its base, so one that ran beside the repair is repeated, and does not undo it.

**What was rejected.** Preferring whichever base has the name would have left pulls under other names with the damaged one.

**Tests.** `plain_pulls_give_the_base_that_was_last_stored_afresh` in `crates/server/tests/sessions/names.rs`, and `test_a_plain_pull_gives_the_base_that_was_stored_afresh` in `python/tests/test_pull.py`.

**Cost.** None.
