# A log that had lost its newest slots served old files

**Found by** the project's own notes, which called it impossible to detect. The independent test of operators' tools showed it after a clean stop: a resume gave the earlier file, `check` passed, and `gc` deleted the newer pack.

**Cause.** A takeover reads the first missing slot as the end of the log, and nothing else said how far the log had come.

**Fix.** A leader writes its last durable slot and its nonce to `cluster/ends/SHARD`: at once after a commit, at most once a second, and when the server stops. Before every takeover, that slot must exist with that nonce or lie below the floor. The object is in the main bucket, so it also exposes an old `--log-store`. The packs are a second witness: see [backup-beside-gc-opens-empty](backup-beside-gc-opens-empty.md).

Both tests run before anything is written. My first plan ran them just after the takeover, where the counters are at hand. But each retry adds a fence, which takes the place of a slot that the operator is about to restore, and soon carries the log past the recorded end.

**What is left.** If a server crashes within a second of a commit, and the store then loses that slot, and the slot gave out no pack's name, the loss is not seen. `test_a_slot_that_is_lost_just_after_a_crash_is_missed` is the expected failure. Waiting for a second write in each commit has not been tried. Sent after the slot it would double a commit's time. A copy of the slot that is sent beside it would not, and a successor could safely store that copy in the missing slot's place, as if the first write had arrived late. A whole store that goes back to one instant cannot be told from inside by any means.

**Tests.** `a_log_that_has_lost_its_newest_slot_stays_closed_until_that_is_back` in `crates/server/tests/damage.rs`, and `test_a_log_that_lost_its_newest_slots_is_refused` in `scenarios/test_restores.py`.

**Cost.** Up to one PUT a second for each shard that commits, and none for an idle one. No commit waits for it. A takeover makes one or two more round trips. Older releases ignore the object.
