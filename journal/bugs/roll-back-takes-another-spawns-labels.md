# `roll_back` takes the labels of another spawn's child

**Found by** the independent test of the fixes to the Python client. Release 0.6.0 does not have it: it came with [the fix for restarted trainers](roll-back-trusts-its-own-memory.md).

**How it showed.** Two spawns of one parent were labelled `round=1` and `round=2`. A child of the second was rolled back to a checkpoint of the first, and became `round=1`. `delete --label round=1` then took it, with its saved result.

**Cause.** A restarted trainer knows only its first children, so the labels come from the checkpoint's session if that is the child's successor. Any unknown session that began at the spawn's position number passed for one.

**Fix.** Its line of parents must also lead to the start of the lost child. That costs one `show` for each session in between.

**What is left.** Nothing in the store marks a successor. So a fork that the caller made of the child's very start passes for one. After a restart, a successor whose line runs through a sibling or a deleted session does not, and the labels are the first child's. Both are read from the code.

**Test.** `test_a_child_takes_no_labels_from_another_spawn` in `scenarios/clients/test_roll_backs.py`.
