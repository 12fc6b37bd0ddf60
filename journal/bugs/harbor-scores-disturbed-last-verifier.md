# Harbor scored earlier steps when a last verifier was disturbed

**Found by** reading Harbor, while its other scores were fixed.

**How it showed.** The agent timed out in the second of two steps, and that step's separate verifier lost its container. The trial had the first step's 1 as a valid reward, where 0.5 was earned.

**Cause.** Harbor keeps one exception for each step, and the timeout came first. The agent's environment, whose `stop` reports a disturbance, had been stopped before the verifier began.

**Fix.** `stop` writes the disturbance into the trial's own record. Harbor gives an environment no reference to its trial, so `start` finds it among its callers.

**Options that lost.** From reading Harbor, a cancellation is recorded too, but is raised again to the whole job.

**Test.** `test_a_last_steps_verifier_counts_after_a_timeout` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** It depends on Harbor's private `_record_exception`.
