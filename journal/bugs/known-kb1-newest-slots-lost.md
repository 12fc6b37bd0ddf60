# A log that had lost its newest slots served old files

**Found by** the project's own notes, which called it impossible to detect. The independent test of operators' tools showed it after a clean stop: a resume gave the earlier file, `check` passed, and `gc` deleted the newer pack.

**Cause.** A takeover reads the first missing slot as the end of the log, and nothing else said how far the log had come.

**Fix.** A leader writes its last durable slot and its nonce to `cluster/ends/SHARD`: at once after a commit, at most once a second, and when the server stops. Before every takeover, that slot must exist with that nonce or lie below the floor. The object is in the main bucket, so it also exposes an old `--log-store`. The packs are a second witness: see [backup-beside-gc-opens-empty](backup-beside-gc-opens-empty.md).

Both tests run before anything is written. My first plan ran them just after the takeover, where the counters are at hand. But each retry adds a fence, which takes the place of a slot that the operator is about to restore, and soon carries the log past the recorded end.

**The last second.** That left a server which crashes within a second of a commit, and a store which then loses that slot. Now each slot has a *spare* under `log/SHARD/spares/`, with the same bytes. It is sent beside the slot, and the commit waits for both. Before a takeover, a slot that only its spare has is stored again, which the protocol takes for a write that came late. Only a spare of the head's leader counts, since a deposed leader's last one lies where its successor's fence does.

A second write after the slot would have doubled a commit's time. A small mark beside it cannot tell a lost slot from one that never arrived, and would close sound shards. My first version hedged the spare like the slot, and on a slow link the simulation counted 8 copies in 1.5 s where one takes 0.3 s. It now waits until the slot has shown how long those bytes take. That version also stored slots into a log that had lost its fences, which is to be left as it is. I then passed over spares beyond a gap, and the review showed that such a shard opened without their commits, for instance when the lost slots began with a fence, which has no spare. A spare that follows a gap, or a damaged one whose slot is missing, now keeps the shard closed.

**What cannot be fixed.** A store that loses a slot, its spare and the record of it is, byte for byte, a store to which they were never written. So is a whole store that goes back to one instant. No reader can tell the two apart.

**Tests.** `a_log_that_has_lost_its_newest_slot_stays_closed_until_that_is_back` in `crates/control/server/tests/damage.rs`, and `slots_that_nothing_else_records_come_back_from_their_spares` beside it, with `test_a_log_that_lost_its_newest_slots_is_refused` and `test_a_slot_that_is_lost_just_after_a_crash_loses_no_commit` in `scenarios/stores/test_restores.py`.

**Cost.** Each slot is stored twice until the next checkpoint, and a commit waits for the slower of two PUTs: 46 ms in the simulation, where one PUT averages 33. A takeover first reads the head and makes two listings. Four tests of cost now allow for the spare. The record of the end takes up to one PUT a second for each shard that commits, and none for an idle one. No commit waits for it. A takeover makes one or two more round trips. Older releases ignore the object.
