# An outage of the servers was scored as the agent's timeout

**Found by** the independent test of clients.

**How it showed.** After 14 s with no server, the trial had `AgentTimeoutError` and the valid reward 0.

**Cause.** Only the host's `waited_seconds` counted as an outage, and only a cancelled command showed that time had run out.

**Fix.** The client reports the time of each failed attempt, and that counts too, as does the wait of a command that timed out. A cancelled command is judged at once. The adapter also sees Harbor's timeout as it passes through `with_default_user`, so it needs no command to be running.

**Cost.** The whole of a failed attempt counts, even a poll that was only waiting for output. So a server's restart can take the score from an agent that would have timed out anyway.

**Test.** `test_an_outage_of_the_servers_is_not_the_agents_timeout` and `test_an_outage_before_the_agents_timeout_spoils_only_a_trial_that_times_out` in `scenarios/adapters/test_harbor_scores.py`.
