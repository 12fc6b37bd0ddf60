# A `create` applies again a day after its session was deleted

**A limit.** No store of bounded size can avoid it.

**Found by** a review of [the fix that keeps the key for a day](key-goes-with-its-session.md).

**How it showed.** `create --key k`, `delete`, and the same `create` with the nodes' clocks two days on gave a second session.

**Cause.** The survey drops a deleted session's key after a day.

**Proof.** Suppose that a repeat never applies, and that a new key always does. Take any set of keys, create a session under each, and delete them all. The store must now tell, for every key, whether it was in the set. Two different sets must therefore leave different stores, or some key would get the same answer in both. There are 2^n sets among n keys, so an empty cluster needs n bits at least, and n grows for as long as the cluster is used. With the 16-byte digests that we keep, 133 families a second come to 4.2 billion keys and 67 GB a year, before any index. The promise that deleted sessions give their space back forbids that.

**Ways round the proof, and why none was taken.**

| way | why not |
|---|---|
| A filter of fixed size | It fills up, and then takes new keys for repeats. That answers a first call with a session that does not exist, which is worse. |
| Keys that carry their time, and are refused when old | A key is any text today, such as the name of a task, and every program that follows the manual would break. |
| A longer time | It moves the limit. A week is 80 million rows at that rate, all of which the hourly survey reads. |

**What a caller can do.** A key lasts for as long as its session exists, however long that is. Only a caller that deletes the session and then sends its `create` again, over a day later, meets the limit.

**Test.** `the_key_of_a_create_outlasts_its_session_by_a_day` in `crates/control/server/tests/sessions/names.rs` holds both sides of the day, in simulated time.
