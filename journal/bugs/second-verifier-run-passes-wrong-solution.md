# A second run of the verifier passes a wrong solution

**Found by** the independent test of the clients, and the independent test of the known bugs.

**How it showed.** An install script that failed on a fresh system, and worked on what its failed run had left, got 1. So did 12 s of resumable work under a verifier's limit of 8 s.

**Cause.** After a [control run](../control-runs.md) had passed, the adapter ran the verifier again in the container that the first run had changed.

**Fix.** Control runs and second runs are gone. The adapter may withhold a reward, and never makes one. What they were for is now the trainer's rule in `python/examples/harbor_rewards.py`: a trial without a valid reward gets the lowest, unless it was [disturbed](agent-earns-a-disturbance.md).

**Cost.** An agent that breaks its verifier has no valid reward, where 0.6 gave a valid 0. A trainer that drops every such trial must take up the rule. A verifier that fails by chance is not tried again.

**Test.** `test_no_second_run_passes_a_wrong_solution` in `scenarios/adapters/test_harbor_verifier_runs_once.py`. `test_an_agent_that_breaks_its_verifier_keeps_its_zero` now applies that rule.
