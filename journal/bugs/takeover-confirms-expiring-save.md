# A new leader confirmed a save that the store would expire

**Found by** the independent test of the fixes to leases and saves. [Marked read-backs](lost-reply-confirms-expiring-save.md) had brought it in.

**How it showed.** A `sync` rightly waited under a lifecycle rule on the log. Its leader was killed, and it then succeeded.

**Cause.** A takeover reads its fence back through its replay, which was not marked. So it won, with the refused slot replayed. The first fix had assumed that no takeover could end under the rule.

**Fix.** The replay's reads are marked too.

**Test.** `test_no_save_is_confirmed_that_the_store_will_expire` in `scenarios/stores/test_unseen_mistakes.py` now also kills the leader.

**Cost.** None.
