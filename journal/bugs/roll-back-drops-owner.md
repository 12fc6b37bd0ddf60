# After `roll_back`, the files were root's

**Found by** the independent test of clients.

**How it showed.** A child that had inherited its parent's `owner` lost it in `roll_back` and `take_over`.

**Cause.** Only `spawn` inherits, and the client did not learn what it had been given.

**Fix.** The answer to `spawn` has the owner, and the client keeps it.

**Cost.** An optional field in that answer. The servers must be upgraded too.

**Test.** `test_a_recovered_child_keeps_its_owner` in `scenarios/clients/test_trainer_recovery.py`.
