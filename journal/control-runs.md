# Control runs of Harbor's verifier

They were [removed](bugs/second-verifier-run-passes-wrong-solution.md) after 0.6, since they made wrong scores of their own.

## Problem

Harbor gives no score to a trial whose verifier wrote no reward. Training drops such a trial, which is better for the agent than a 0. Two fixes had each closed [a few](bugs/agent-voids-zero-through-logs.md) [ways](bugs/agent-voids-zero-by-size.md) to get there. Nine more were quickly found: a directory at `reward.txt`, a closed `/logs/verifier`, a removed user, a removed shell, a file at `/tests`, a full quota, an empty `reward.json`, and a program that ends the verifier, in a step and in a separate verifier.

## Options

| option | what goes wrong |
|---|---|
| repair each kind of damage before the verifier runs | the list has no end, and the verifier runs the agent's code afterwards |
| require a separate verifier | most tasks have none, and it too runs the agent's code |
| give 0 whenever a verifier fails | a broken task would teach that every solution is wrong |
| **run the verifier where no agent has been** | chosen |

If that control run gives no reward either, the task is broken, and the trial has no score whatever the agent did. Otherwise the verifier gets a second run on the agent's work, since its first failure may have been a passing one. If that fails too, each of the control's rewards becomes 0, or stays as it is if it is negative. The control's own reward would not do, since doing nothing can earn one.

The control starts from the image, and not from a checkpoint, so a trial whose verifier works pays nothing. One whose verifier fails pays for one more container and two more runs, which is up to three times the verifier's time limit.

Harbor has no hook that can give a reward, so the adapter wraps two private methods of its own trial. The tests pin Harbor's version.

## Trials that never ended

A sweep of 18 more kinds of damage then met a hang. The adapter runs `sh` and `mkdir` for its transfers, outside every time limit of Harbor's, so an agent that made one of them sleep kept its trial from ending. Those commands now get 60 s, and 5 s once one has hung.

## What is left

- A right solution [can get 0](bugs/control-run-scores-right-solution-zero.md) where Harbor alone gives no score. One chance failure is enough if the verifier cannot run twice. Errors of a model's API are left to Harbor for that reason.
- A trial whose agent left a loop of `kill -STOP -1` had not ended after 110 s. Its log stops at the collection of artifacts, before any control run. The cause is not known.
- An agent that breaks a later step's setup or health check ends its trial by Harbor's own rules, as under Docker.
- An agent that ends the task's first command, if that is a service, [has no score](bugs/killed-first-service-scores-zero.md). Under Docker that ends the container, although only a signal that the service handles can do it there. A control run of the entrypoint was tried for this, and taken out: it also scored a separate verifier whose entrypoint had died, where no agent had been.
- Inspect lets a sandbox neither call a scorer nor give a score. A scorer that does not catch the error of a missing or oversized file fails its sample, with every provider.

## Tests

`scenarios/adapters/test_harbor_zeroes.py`.
