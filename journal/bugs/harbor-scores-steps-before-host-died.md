# A Harbor trial that lost its host kept a valid reward

**Found by** the independent test of clients.

**How it showed.** A task of two steps, which earns 0.5, had the valid reward 1.0 after its host died in the second.

**Cause.** Harbor averages the steps that finished, and judges the reward by the names of the exceptions that it recorded. It takes an unknown name, such as `Fenced`, for the agent's doing.

**Fix.** A trial has one `Disturbance`, shared by all its environments. Every exception sets it, except those that the place of the call names as the task's own. The adapter raises it as `RuntimeRequestError`, one of Harbor's names for a failure of the infrastructure: from every call, from the end of every phase, and from `stop`.

One case is left, found by reading Harbor and not run. If the agent times out in the last step, and that step's separate verifier is then disturbed, Harbor has stopped the agent's environment and drops any further exception. No place was found at which an environment could still report it.

**Cost.** Harbor's results say `RuntimeRequestError` where they said `Fenced` and the like. The message begins with the old name.

**Test.** `test_steps_before_a_hosts_death_are_not_scored` in `scenarios/adapters/test_harbor_scores.py`.
