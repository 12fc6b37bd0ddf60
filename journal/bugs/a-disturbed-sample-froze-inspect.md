# A disturbed sample froze its Inspect job

**Found by** a tester of 0.8.

**How it showed.** With a second command under way, the job spun and grew by 6 MB a second.

**Cause.** The recorded failure was raised again inside the handler of an error that it had caused. `rich` follows that circle for ever.

**Fix.** A stored failure is only ever raised as a copy: in `Disturbance`, `Mover`, and Harbor's hooks.

**Test.** `test_a_failure_that_is_raised_again_is_not_its_own_cause`.

**Cost.** None.
