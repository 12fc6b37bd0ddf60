# A task whose entrypoint failed late was scored

**Found by** the manual's own admission, and the independent test of clients.

**How it showed.** An entrypoint that failed after 12 s left a valid reward.

**Cause.** Its end was looked at only once, as the task started.

**Fix.** Its end at any time takes the score away, since under Docker it ends the container. The exception is an idle command that dies of a signal, as after an agent's `pkill sleep`, which Docker's process 1 would ignore.

**Cost.** An agent that kills the task's main service has no score.

**Test.** `test_a_task_whose_entrypoint_fails_is_not_scored` and `test_an_agent_that_kills_the_idle_command_is_scored` in `scenarios/adapters/test_harbor_scores.py`.
