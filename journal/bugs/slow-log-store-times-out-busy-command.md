# A slow `--log-store` times out a busy command

**Found by** the review of what the journal had left open.

**How it showed.** 30 calls of `fsync` beside a busy loop reached a limit of 10 s when each request to the log took 0.6 s more.

**Cause.** `Pace` times only the main bucket.

**Fix.** A host does not know the log's bucket, so each server runs the same `Pace` on it, with a fixed read. Its answers to an append, and to the confirmation that an empty `fsync` makes, say for how long the present slow spell has lasted. The host adds that to its own count of slow time, so the same conditions hold: a lease with over 1 MiB to save is not excused. The commits' own latency would have been simpler, but a lease can slow those.

**Cost.** Two answers between nodes have changed. A server with a `--log-store` reads it three times as it starts, and up to four times a second while it takes saves. A log whose writes alone are slow is not noticed. [The other waits of a busy command](busy-commands-pay-for-small-troubles.md) stay charged.

**Test.** `test_a_slow_log_store_times_no_busy_command_out` in `scenarios/outcomes/test_unexcused_waits.py`.
