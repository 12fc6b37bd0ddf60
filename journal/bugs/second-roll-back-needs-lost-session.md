# A second `roll_back` needed the first lost session

**Found by** a later independent test of clients.

**How it showed.** Once that was deleted, it raised `NotFound`.

**Cause.** The checkpoint names that session.

**Fix.** The group remembers where the checkpoint's files are in the session that carried on, and falls back to that.

**Cost.** None.

**Test.** `test_a_second_roll_back_needs_no_lost_session` in `scenarios/clients/test_trainer_recovery.py`.
