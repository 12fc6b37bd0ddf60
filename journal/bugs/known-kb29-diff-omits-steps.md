# `diff` omitted steps after a `roll_back`

**Found by** the manual's own admission, and the independent test of clients.

**How it showed.** If the lost session had been trimmed, the diff began at the checkpoint.

**Cause.** With the child's own start gone, `roll_back` fell back to a plain fork.

**Fix.** It starts from the parent's position, which has the same files. If that is gone too, it raises `Trimmed`.

**Cost.** A caller that has trimmed both must `spawn` the checkpoint itself.

**Test.** `test_a_diff_has_the_steps_before_a_roll_back` in `scenarios/clients/test_trainer_recovery.py`.
