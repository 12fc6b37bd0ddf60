# `check` named nothing after a checkpoint had lost a pack

**Found by** the independent test of operators' tools.

**How it showed.** One shard's checkpoint lost a pack, and the server restarted. `check` gave one bare `corrupt`, and dropped the damaged base that it had found in another shard.

**Cause.** The listing of sessions asks all shards and fails with any of them, and that error ended the check.

**Fix.** It lists shard by shard. A listing or an audit that is `corrupt` is a problem of that shard or family, and the check goes on.

**Test.** `test_a_shard_that_has_lost_its_checkpoint_hides_no_other_damage` in `scenarios/stores/test_check_lists.py`.

**Cost.** Shards are listed in turn, where eight were at once.
