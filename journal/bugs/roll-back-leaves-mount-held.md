# A `roll_back` that ended `Unavailable` left a mount held

**Found by** the independent test of the clients as users have them.

**How it showed.** The answers to a `resume` were lost. The trainer called `roll_back` again and left its block, and the first try's session stayed mounted.

**Cause.** Each call made new keys for its fork, merge and resume.

**Fix.** The children remember the key of a call whose outcome is unknown, and the same call uses it again.

**Test.** `test_a_repeated_roll_back_leaves_nothing_mounted` in `scenarios/clients/test_trainer_recovery.py`.

**Cost.** None. A caller that does not repeat the call still needs a `ttl`.
