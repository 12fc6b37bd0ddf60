# A healthy poll passed for an outage

**Found by** a tester of 0.8.

**How it showed.** After an upgrade of 0.3 s, `forklog exec` reported an outage of 8 s, and the E2B front took a right command's score. Python reported 6 s for a handle that was read late, and raised `Interrupted` for a command that had simply timed out.

**Cause.** Rust counted the long poll that succeeded after a failure. Both counted the whole age of the poll that failed.

**Fix.** [An outage needs evidence](../an-outage-needs-evidence.md).

**Test.** `crates/client/tests/delays.txt` in both clients, `the_healthy_polls_around_one_failure_are_no_outage`, `test_a_poll_that_fails_once_has_lost_only_its_pause`.

**Cost.** None.
