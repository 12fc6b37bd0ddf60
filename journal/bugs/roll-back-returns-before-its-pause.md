# `roll_back` returns before its pause has ended

**Found by** the independent test of the fixes to the Python client.

**How it showed.** A `delete` of the lost session right after `roll_back` was `Held`, if the child had unsaved writes.

**Cause.** The pause runs in the background, so that a frozen host does not hold the roll-back up.

**Fix.** The client knows which sessions it is pausing in the background. Without `force`, `delete` waits for that pause, and so does `delete_labelled`, which had the same fault. A short wait in `roll_back` would only have made it rarer, and a full one would wait for a frozen host.

**What is left.** To another client the session is held until the pause ends, as during any pause.

**Test.** `test_the_lost_session_can_be_deleted_at_once` in `scenarios/clients/test_roll_backs.py`.
