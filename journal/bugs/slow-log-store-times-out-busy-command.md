# A slow `--log-store` times out a busy command

**Found by** the review of what the journal had left open.

**How it showed.** 30 calls of `fsync` beside a busy loop reached a limit of 10 s when each request to the log took 0.6 s more.

**Cause.** `Pace` times only the main bucket.

**Still open.** No fix was built. A host does not know the log's bucket, so a server has to time it and tell the hosts.

**Test.** `test_a_slow_log_store_times_no_busy_command_out` in `scenarios/outcomes/test_unexcused_waits.py` is an expected failure.
