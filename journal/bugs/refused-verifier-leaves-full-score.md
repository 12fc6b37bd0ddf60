# A refused verifier leaves the earlier steps' score valid

**Found by** the independent test of the clients.

**How it showed.** Step two had a separate verifier with two services, and its agent timed out. The trial got a valid 1.0.

**Cause.** `start` raised its refusals before it had found the trial's `Disturbance`, and Harbor drops a verifier's exception if the step already has one.

**Fix.** An environment finds its trial in its constructor, and all of `start` is watched.

**Test.** `test_a_refused_verifier_is_recorded_over_the_agents_timeout` in `scenarios/adapters/test_harbor_verifier_runs_once.py`.
