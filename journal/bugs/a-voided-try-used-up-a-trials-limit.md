# A try that a move had voided used up the trial's limit

**Found by** a tester of 0.8.

**How it showed.** With `carry_on`, a right solution ran out of time and scored 0.

**Cause.** Only the try's failures and waits were reported, and not the time for which it had run.

**Fix.** The whole try counts as a wait for room, so a limit that then runs out gives no score.

**Test.** `test_a_limit_that_a_voided_try_has_eaten_into_gives_no_score`.

**Cost.** A trial that would have run out of time anyway is repeated too.
