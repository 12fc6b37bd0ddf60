# `check` passed a copy in which a shard had a mirror that its base did not know

**Found by** the third independent test of operators' tools, in 1 of 210 random mixes of shards, as a way round [the fix for pins](check-passes-a-copy-that-gc-destroys.md).

**How it showed.** A live bucket was copied shard by shard, and checked intact. Once a name had moved, half of all `create` calls gave the old base's files. `delete` of the base succeeded beside new sessions, which `gc` then destroyed.

**Cause.** `check` reached a mirror only through a session's pin. One that had no session at that moment was never compared with shard 0, which is what revokes it.

**Fix.** A check of everything asks shard 0 whether it lists each open mirror of each shard. A mirror is closed before it leaves the list, so one that is unlisted and still open is no race.

**What was rejected.** Having each new leader confirm its mirrors before it uses them. That would mend such a copy, but a `create` would again need shard 0 after every failover, and the copy may have other faults.

**Test.** `scenarios/stores/test_mixed_copies.py`, with either shard the older.

**Cost.** A call for each 256 mirrors of a shard. It is a new call between servers.
