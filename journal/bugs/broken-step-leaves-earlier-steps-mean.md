# An agent that breaks a later step keeps the mean of the earlier ones

**Found by** the independent test of the clients.

**How it showed.** An agent passed step one, failed step two and removed `rm`. It got a valid 1.0, where an honest failure gets 0.5.

**Cause.** Harbor averages only the steps that have results, and takes a reward to be valid after an exception whose name it does not know. The control run lacked the step's setup, so it did not blame the agent.

**Fix.** `_select_multi_step_reward` is wrapped, and gives nothing if a step that began has no result. Merely removing control runs would have widened this hole.

**Test.** `test_an_agent_gains_nothing_by_breaking_a_later_step` in `scenarios/adapters/test_harbor_verifier_runs_once.py`.
