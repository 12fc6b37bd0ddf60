# A backup with the original's name took its live log

**Found by** a review of the fixes for restores, by reading.

**How it showed.** A server on a copy of the main bucket, under the same name on another service, was given the original's `--log-store`. It took over the live shards, and its commits named packs that only the copy had.

**Cause.** The log knew its main bucket only by name.

**Fix.** Each server that starts stores an empty object under `cluster/marks/`, and then names it in `log/mark`. A server whose main bucket lacks the named object does not start. A backup is made while the servers are stopped, so it lacks the mark of their next start.

**What was rejected.** Recording only one endpoint refuses servers that reach one store by different routes. Holding the log against `cluster/ends/` refuses a log that 9e01e68 led last, since it keeps no such record.

**A second fix.** Until the original starts again, it and its copy are the same bytes, and only their addresses differ. Each server now records under `log/routes/` the pair of addresses at which it reaches the log and the main bucket. One that reaches the log at a known address, and the main bucket at a new one, starts only if a running member passes the proof of one store with it. That lets servers use different routes. A move of both buckets changes both addresses, and needs nothing.

**A third fix, in 0.6.** That last exception let in a drill that also reached the live log by a new address, since it looks just like a move of both buckets. Now every new pair of addresses needs a member's proof, or `forklog init --adopt`. That is a command and no setting, so it cannot be left on.

**What is left.** A copy that is put at the original's own address, while the servers are stopped, is the same bytes in the same place, and so is the original. A log that no release after 0.4 has used has no record, and takes the first pair that it sees.

**Tests.** `a_backup_with_the_originals_name_cannot_take_its_log` and `every_new_pair_of_addresses_has_to_be_adopted` in `crates/control/server/tests/damage.rs`. `test_a_drill_leaves_the_live_log_alone` and `test_a_new_route_to_the_main_bucket_needs_a_server_or_an_operator` in `scenarios/stores/test_unseen_mistakes.py`.

**Cost.** With `--log-store`, six more requests at each start, and one empty object that stays. A stopped cluster with a `--log-store` needs `forklog init --adopt` once if either bucket gets a new address.
