# A right solution scored 0 because each `fsync` waited for the store

**Found by** trying Harbor tasks as a new user would, on the stand-in's `s3` profile.

**How it showed.** A test allowed 8 s for 400 small commits, which is ample on a local disk. Each commit cost a trip to the store, so the test's own limit ran out. Nothing had failed, so the trial was scored.

**Cause.** Both adapters mounted with `fsync="wait"`, and had no way to choose otherwise.

**Fix.** They mount with `fsync="background"`. `FORKLOG_FSYNC=wait`, or Harbor's `--ek fsync=wait`, gives the old behaviour. Waiting protects only against the host's death, and a trial whose host dies has no score. Downloads and `--no-delete` still save first.

**What was rejected.** Counting the store's ordinary latency as an outage would have taken the score from every such trial, right or wrong.

**Tests.** `test_a_trials_fsync_waits_for_no_upload` in `scenarios/adapters/test_trials_stay_apart.py`. The tests that use an `fsync` to make a task feel an outage now ask for `wait`, since they would otherwise meet none.
