# `roll_back` returns before its pause has ended

**Found by** the independent test of the fixes to the Python client.

**How it showed.** A `delete` of the lost session right after `roll_back` was `Held`, if the child had unsaved writes.

**Cause.** The pause runs in the background, so that a frozen host does not hold the roll-back up.

**Not fixed, and not tried.** A short wait would only make it rarer. A fix that is left to try is for `delete` to wait for its own client's pause of that session. `force=True` avoids it.

**Test.** `test_the_lost_session_can_be_deleted_at_once` in `scenarios/clients/test_roll_backs.py`, an expected failure.
