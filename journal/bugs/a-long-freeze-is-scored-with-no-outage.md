# A command that ended in a long freeze of its host was scored, with no outage

**Found by** a tester of the fixes for held frames.

**How it showed.** With a time limit and a `--timeout` of 3 s, the host was frozen for 7 s. The command's request failed, and its outcome was exit 1 with no stall.

**Cause.** `Clock::stop` dropped the error of a last reading that had run out of patience.

**Fix.** In a container that error is the outcome, as it is for any other reading.

**Test.** `test_a_host_that_is_frozen_past_a_commands_patience_leaves_it_no_score`.

**Cost.** None.
