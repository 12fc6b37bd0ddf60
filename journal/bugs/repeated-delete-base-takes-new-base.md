# The client's own repeat of a delete by name deleted the next base of that name

**Found by** the independent test of histories.

**How it showed.** The answer to `forklog delete NAME` was a second late, so the client sent its numbered repeat. Meanwhile somebody committed a new base under the freed name. The repeat deleted that one too, and the command exited 0.

**Cause.** Each copy resolved the name afresh. A series of copies remembered only refusals, since every other call either has a key or names its object by id.

**Fix.** The commit that deletes by name also stores its answer under the series, and so does a copy that finds the base deleted already. Every other copy repeats that answer. The row is apart from the one for refusals. Its key also covers the name, so a client that uses one series for everything still gets the right answer for another name.

These rows belong to no session, so nothing would ever collect them. They lie among the shard's keys under a common prefix, which older releases can read past, and the hourly survey drops those that are over a week old.

**What was rejected.** Having clients look the id up and delete by that costs a call, and leaves callers over HTTP exposed.

**Callers that number nothing.** A late copy that has no number is, byte for byte, a new call to delete the new base. We first took that for a limit, since no server can answer the two differently. But a server can refuse both. So a delete by name is now `invalid` unless it has a `key` or an `attempt`, and the answer is kept for a week under the key and the name. The server that receives the call checks this, because it numbers a bare call before passing it to the leader. The clients of 0.7 send an `attempt` and go on working, and so does a bare delete by id.

**Tests.** `a_copy_of_a_delete_by_name_spares_the_next_base_of_that_name` and `an_answer_is_kept_for_a_week` in `crates/control/server/tests/sessions/names.rs`, and `test_a_delete_by_name_needs_a_key` and `test_a_repeated_delete_spares_the_next_base_of_its_name` in `scenarios/sessions/test_plain_callers_keys.py`.

**Cost.** About 70 bytes for a week, for each delete by name.
