# `enter` aborted without a thread

**Found by** an earlier expected failure.

**Cause.** Tokio's `spawn_blocking` panics if its pool is empty and no thread can be started.

**Fix.** `enter` and `run` start the threads for their questions themselves, and report a failure as `unavailable`.

**Test.** `test_enter_reports_that_it_has_no_thread`.
