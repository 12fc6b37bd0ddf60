# An agent can have its trial recorded as disturbed

**Found by** a reading of the adapter, and the independent test of the clients.

**How it showed.** An agent that removed the next step's user, ended the entrypoint, or left a loop of `rm -rf /tests` got `RuntimeRequestError`, and so another try.

**Cause.** `Disturbance.watching` took every exception for forklog's unless the call listed it as the task's own.

**Fix.** The list is now that of the disturbances: anything at a start, any `ForklogError` but `Invalid`, and this machine's failure to store a small download. Only the agent's first user is checked, in Harbor's hook before it begins. An upload's `NotFound` counts only if the session has gone. An entrypoint's end is `EntrypointEnded`, once one more command has given the host the chance to say that the machine caused it.

**Test.** `scenarios/adapters/test_harbor_verifier_runs_once.py`.
