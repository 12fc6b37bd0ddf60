# A host's death is recorded as the agent's timeout

**Found by** the independent test of the clients.

**How it showed.** The agent timed out, and the host died under the verifier. The trial had no reward, was recorded as `AgentTimeoutError`, and was not retried.

**Cause.** Harbor keeps a trial's first exception, and retries only if every exception of the trial and of its steps allows that.

**Fix.** A disturbance replaces all of them when Harbor stops the agent's environment, which it does last. A cancellation stays.

**Test.** `test_a_hosts_death_after_the_agents_timeout_is_retried` in `scenarios/adapters/test_harbor_verifier_runs_once.py`.
