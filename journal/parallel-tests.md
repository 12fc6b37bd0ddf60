# Running the tests side by side

## The problem

At 0.5, CI took 38 to 48 minutes on 32 cores, and three runs in a row each failed on another test. It ran everything in series, although most tests only wait. Only CI installed what the tests need, so the README's test command could not pass on a new machine.

## What we chose

`scripts/test` builds once, and then runs one step for every eight cores. Each step has its own bound on the tests that it runs at once, which gives about 32 clusters in all on 32 cores. The tests that measure time or memory come last, with no other step beside them.

| question | choice | why not otherwise |
|---|---|---|
| How do the Rust tests run? | With nextest, from a list of built programs. | `cargo test` runs one test program at a time. Any call that may build also takes Cargo's lock, and can replace `forklog` under a running test. |
| What keeps steps apart? | Each has its own namespaces for processes and mounts. | An earlier attempt had none, and never passed. Linux's 32,768 process ids came round within a minute, so whatever signalled a remembered id could kill another test's server. |
| What starts the steps? | `xargs -P`. | A script's `&` makes a job ignore SIGINT, which the tests of Ctrl-C would inherit. |
| What bounds the clusters? | A fixed share of the cores for each step. | One semaphore would need a client in Rust, in two Python harnesses and in each checker. |

From Linux 6.14 on, a new namespace has four million ids of its own. Every thread still takes one of the machine's, so the width stops growing at 32 cores. The most that we saw in a run was about 16,500 threads, with other work beside it.

## Runs

Each was `.ci/run` in a fresh clone on 32 virtual cores, at full width.

| machine | build, s | tests, s | result |
|---|---|---|---|
| busy with other builds and clusters | 663 | 889 | passed |
| mostly quiet | 363 | 803 | passed |
| losing about a quarter of its time to other tenants | 357 | stopped after six minutes | two failures |

In the third, tests that take a second or two took twenty or thirty for some minutes. A command that fills a narrow link was `interrupted` where it should have timed out. In `a_frozen_host_holds_up_no_limit_and_vouches_for_no_exit_code` a command never started, probably because making its sandbox took longer than its `--timeout` of 5 s. We infer that the slowdown caused both, and could not confirm it. Neither test was changed. CI now leaves a quarter of the cores free, which costs a few minutes.

[flaky-tests.md](flaky-tests.md) has the tests that failed by chance, and their causes.

[A later change](sharing-cores-among-tests.md) gave each test a share of the cores, and so could use all of them.
