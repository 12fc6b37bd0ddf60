# `check` dropped the damage that it had found

**Found by** a later independent test of operators' tools.

**How it showed.** A pack was lost, and the session was trimmed and collected while `check` read it. `check` exited 0, and `cat` was `corrupt`.

**Cause.** Before reporting, `check` asks the ledger again, since the collector may rightly have deleted what was let go meanwhile. The damaged record was gone, but the root that had replaced it named the same chunks, and nothing examined that.

**Fix.** If all that was found damaged in a page has been let go, the page is examined again as it is now. After eight such rounds the answer is `unavailable`, and never `intact`.

**Test.** `test_check_reports_damage_through_a_compaction` in `scenarios/stores/test_missing_objects.py`.

**Cost.** None on a sound store, unless a collection overtakes the check.
