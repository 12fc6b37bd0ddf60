# A backup with the original's name took its live log

**Found by** a review of the fixes for restores, by reading.

**How it showed.** A server on a copy of the main bucket, under the same name on another service, was given the original's `--log-store`. It took over the live shards, and its commits named packs that only the copy had.

**Cause.** The log knew its main bucket only by name.

**Fix.** Each server that starts stores an empty object under `cluster/marks/`, and then names it in `log/mark`. A server whose main bucket lacks the named object does not start. A backup is made while the servers are stopped, so it lacks the mark of their next start.

**What was rejected.** Recording the endpoint refuses servers that reach one store by different routes. Holding the log against `cluster/ends/` refuses a log that 9e01e68 led last, since it keeps no such record.

**What is left.** Until the original starts again, it and its copy are the same bytes, and a drill cannot be told from a move. The original then refuses the log that the drill has used.

**Test.** `a_backup_with_the_originals_name_cannot_take_its_log` in `crates/server/tests/damage.rs`.

**Cost.** With `--log-store`, four more requests at each start, and one empty object that stays.

**What is left** has an expected failure, `test_a_drill_leaves_the_live_log_alone` in `scenarios/test_unseen_mistakes.py`, with two stand-ins. After the drill, the original does not start.
