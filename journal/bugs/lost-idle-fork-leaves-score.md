# A lost fork leaves its trial's score if nobody calls it

**Found by** the second independent test of the clients.

**How it showed.** A fork's host was killed, the agent made no further call there, and the sample was scored.

**Cause.** The probe stopped at `Fenced` and recorded nothing.

**Fix.** It records the loss. The adapter stops a probe before it ends a lease itself.

**Test.** `test_a_lost_fork_voids_the_score_although_nobody_calls_it` in `scenarios/adapters/test_inspect_as_under_docker.py`.
