# A copy of a live bucket opened empty, and `gc` deleted its packs

**Found by** the independent test of operators' tools.

**How it showed.** A checkpoint fell between the copy of a shard's head and the listing of its slots. The copy opened with no sessions, `check` said `intact`, and `gc` deleted the packs.

**Cause.** An old head with no slots after it looks like a short log, and a pack whose upload has no row counts as condemned.

**Fix.** No pack is written before its upload's number is durable. So a pack above the shard's counter proves that commits are missing, whereas a late pack of a fenced host is below it. Before a takeover from cold, the server lists the shard's packs and replays the log without writing. The error says which packs to move away in order to go on.

Doing this only in the hourly survey was rejected, since a few resumes carry the counter past the evidence. Doing it at every takeover would add a listing of the whole shard to each failover. A copy is always opened by a server that has not seen the shard led, so only such a server lists.

**Tests.** `a_log_that_is_older_than_a_pack_stays_closed_until_the_pack_is_gone` in `crates/control/server/tests/damage.rs`, and `scenarios/stores/test_restores.py`, which also follows the procedure in `docs/operations.md`. The older test of a stray pack gave it a number that its shard had never given out, and so required this very loss. It now gives the number out first.

**Cost.** A cold start makes one LIST for each thousand packs of a shard, one after another, and replays the log's tail once more. So does a server that is killed and takes its own place again before its peers have moved its shards.
