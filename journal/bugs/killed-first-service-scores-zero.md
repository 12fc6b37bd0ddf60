# A signal to an image's own service gave a valid 0

**Found by** a review of the fix for `pkill sleep`.

**How it showed.** The agent's `pkill` also killed the first command, a service that Docker's process 1 would have kept alive. The verifier needed it.

**Cause.** The death of any first command by a signal was passed over.

**Fix.** It is passed over only if the command is idle: it reached the one that it was given, or a `sleep`, `tail` or `cat` leads a session as the task starts.

**Options that lost.** To start it again would repeat an entrypoint's setup. An ignored SIGTERM would be inherited by its children.

**Test.** `test_a_service_that_docker_would_have_spared_costs_no_reward` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** An agent that kills that service has no score. One more command at some starts.

**Later** the entrypoint [became process 1](entrypoint-is-not-process-1.md), and then [in forks and under gVisor too](../whose-doing-an-end-was.md). This guess is deleted.
