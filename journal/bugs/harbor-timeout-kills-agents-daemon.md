# An agent's timeout killed its daemon

**Found by** the independent test of clients.

**How it showed.** The reward was 1 under plain runc, and 0 under forklog.

**Cause.** Cancelling an `exec` kills all of its processes. Harbor's Docker provider ends only its own client.

**Fix.** The adapters kill only the first process. Leaving that too would be closer to Docker, but only its outcome tells for how long an outage held it up. A command's own `timeout_sec` [came later](harbor-command-timeout-kills-daemons.md).

**Cost.** A cancellation waits for the outcome: 2 s if a process still has the output open, and up to 30 s in an outage.

**Test.** `test_an_agents_timeout_spares_its_daemon` in `scenarios/adapters/test_harbor_scores.py`.
