# A kill of a first command that became idle late took the score away

**Found by** a review of [the fix for a killed service](killed-first-service-scores-zero.md).

**How it showed.** The first command was `setup; exec sleep infinity`, with a setup of 3 s. The agent killed that `sleep`, and the sample had no score.

**Cause.** The adapter looked only once, as the task started, at whether the command was idle.

**Fix.** Until it is idle, the adapter looks again before a command of the task's, at most once a second. It looks only at the first command's process, so the agent's own `sleep` cannot pass for it.

**What is left.** If it becomes idle and is killed with no look between the two, as within one long command, the task still has no score.

**Test.** `test_a_first_command_that_becomes_idle_late_may_be_killed` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** A task whose first command is a service runs one more command before each of its own, at most once a second.

**Later** the entrypoint [became process 1](entrypoint-is-not-process-1.md), and then [in forks and under gVisor too](../whose-doing-an-end-was.md). This guess is deleted.
