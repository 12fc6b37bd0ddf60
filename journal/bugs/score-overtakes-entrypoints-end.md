# A score overtook the news of the entrypoint's end

**Found by** the independent test of the clients, and for Inspect by reading.

**How it showed.** Of 24 trials of Harbor whose verifier ended the entrypoint, 2 had a reward and 22 had none. With the news held back, a valid 1 came in four cases: after Harbor's verifier, after an agent that has a separate verifier, under Inspect's `--no-sandbox-cleanup`, and under its clean-up with `init: true`.

**Cause.** The news comes by a call of its own, which nothing waited for. [An earlier fix](scorer-runs-after-entrypoints-end.md) had counted on Harbor's later calls to take longer. Its look under Inspect needed the clean-up, and an entrypoint that is process 1.

**Fix.** Before a score is final, the adapter asks the host whether the entrypoint has ended, and if so waits until that has been judged. Harbor's does so after each verifier and as an environment stops. Inspect has no hook without its clean-up, so the adapter wraps its `sandboxenv_context`.

An entrypoint that is still shutting down at that look has not ended, and the score stands.

**Tests.** `test_harbors_reward_does_not_overtake_the_entrypoints_end` and `test_inspects_score_does_not_overtake_the_entrypoints_end` in `scenarios/adapters/test_entrypoint_endings.py`.

**Cost.** Each look is one command and one call, for a task that has an entrypoint. If forklog fails during the one after Harbor's verifier, the trial is disturbed. The adapter depends on one more of Inspect's private names.
