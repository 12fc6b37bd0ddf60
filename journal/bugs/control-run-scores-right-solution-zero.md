# A control run can give a right solution 0

**Found by** the independent test of [control runs](../control-runs.md).

**How it shows.** In both of these cases the verifier's first run writes no reward, so Harbor alone would give no score.

- The verifier makes a directory or applies a patch, and then a download fails once. Its second run is in the same container, trips over what the first left, and writes 0 itself. Nothing in `trial.log` says so.
- The verifier writes 0 at once if there is no answer, and otherwise needs a service that is down. The control has no answer, so it never meets the failure, and the agent is blamed. While the service is down, every right solution gets 0.

The second run can also raise a score. A verifier with a limit of 8 s had 12 s of work and kept what it had finished, as `make` does. The trial got 1.

**Cause.** A control shows that the verifier works on no solution, and not that it works on a right one. And a second run takes the verifier to be repeatable, which Harbor never asks of it.

| option, by reasoning | what goes wrong |
|---|---|
| give no score if the second run writes 0 | an agent voids its 0 by breaking only the first run |
| run again in a fork from before the first run | every trial pays for a checkpoint, the agent's services are gone, and the second case stays |
| run the task's own solution in the control | not every task has one, and the first case stays |

A trial of 0.6 that may be affected has a `control/` directory.

**Fix.** [The verifier runs once](second-verifier-run-passes-wrong-solution.md), so such a trial has no valid reward, as under Harbor alone.

**Test.** `scenarios/adapters/test_harbor_right_solutions.py`.
