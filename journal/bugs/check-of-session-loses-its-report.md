# `check S` lost its report if the bases' shard was damaged

**Found by** the independent test of the fix for shared inode numbers.

**How it showed.** With shard 0 closed, the check of a session on shard 1 failed, and did not name that session's damaged file. No release had this.

**Cause.** The new search asked the bases' shard about the session's base. Its handler passed over damage, but a closed shard refuses before any handler runs.

**Fix.** The caller passes over damage, which the rest of the check reports.

**Test.** `test_a_session_is_checked_although_its_base_cannot_be_asked_about` in `scenarios/builds/test_inode_numbers.py`.

**Cost.** None.
