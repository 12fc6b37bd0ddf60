# `roll_back` drops steps after a restart, and needs the parent

**Found by** the independent test that followed the manual as a trainer.

**How it showed.** A trainer that had restarted got a patch with one of three steps. After the parent was deleted, a roll-back to `forks.parent` raised `NotFound`.

**Cause.** It replayed only sessions that this object had seen, and forked the parent itself for the start.

**Fix.** A checkpoint is a child's if its session began at the spawn's position. `_replays.py` keeps every position that is known to have the same files, and tries the lost child's first.

**What is left.** A restarted trainer does not find a replacement's lease, which lasts until its `ttl`.

**Test.** `test_a_restarted_trainers_patch_has_every_step`, `test_a_roll_back_to_the_start_needs_no_parent`.
