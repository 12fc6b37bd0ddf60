# The saves of `carry_on` used up a trial's limit

**Found by** a reading of the journal.

**How it showed.** Each command's save counted against Inspect's limits, and against Harbor's if that ran out in the middle of one. Docker has no such wait.

**Cause.** The save was part of the command's outcome, so the client learned of it only afterwards, and told only Harbor's clock.

**Fix.** A trial's command is followed by a survey and a save of their own, inside the same try. Harbor's clock and Inspect's time and working limits stand meanwhile.

**On the way.** To count the saves as waits, after which a limit gives no score, would take every timed-out sample away on a real store.

**Test.** `test_harbors_limit_stands_during_a_save`, `test_inspects_limits_stand_during_a_save`.

**Cost.** Two more calls for each command of a trial with `carry_on`. mini-swe-agent's own limit on wall time is its agent's, which an environment cannot reach.
