# The price of waiting

This was the rule until 0.7. [One rule](one-rule-for-time-limits.md) has replaced it.

## Problem

A command's clock stopped only while the host believed that a service was failing ([outcomes](outcomes.md)). That belief was wrong in both directions.

| case | result |
|---|---|
| [its own saves](bugs/own-saves-on-narrow-link-stop-clock.md) or [reads](bugs/own-reads-pass-for-outage.md) fill a link | an outage is seen, and its timeout becomes `interrupted` |
| [only peers meet the outage, or the store answers 409](bugs/outage-behind-peers-times-out.md) | none is seen, and it is `timed_out` |
| [its `sync` waits for another host](bugs/sync-waits-for-other-host-and-times-out.md) | the same |
| [lone errors](bugs/retried-errors-void-score.md) | each is padded by 250 ms, and their sum voids a trial |

## The rule

The mount times its waiting requests exactly. Time counts while some request is under 100 ms old, and uploads cost 1 s for 10 MB. The rest is excused if the command's threads all sleep. It is `interrupted` only after no progress for the longer of its limit and `--timeout`. `crates/hosting/exec/src/excuses.rs` has the arithmetic, with a table of cases.

## Options

These lost by reasoning, and were not built.

| option | what goes wrong |
|---|---|
| excuse every wait | a loop of `fsync`s never ends |
| excuse time in which *some* request is overdue | parallel loops always have one, and never pay |
| charge 100 ms after each answer | quick answers beside a stuck request make a whole outage count |
| carry the price of bytes without bound | 1 GB on a fast link leaves about 100 s for the next outage to collect. The debt is capped at 1 s |
| count a killed request as progress | a loop of `timeout 1 cat` in an endless outage is `timed_out` |
| measure idleness by CPU time | a thread that waits for a core would count as idle |
| charge a busy command in full, and delete `pace.rs` | one spinning thread, or an earlier command's busy daemon, makes a real outage a timeout, which it was not before |
| give the adapters all excused time | a healthy storm, or a lease's own saves, would void trials. They get `outage_seconds` |

So the plan to stop guessing causes altogether did not hold. Busy commands, streams and the adapters keep the old rule, with exact waits and no padding.

## What is left

- A busy command that filled a link still had that silence excused, until [the host began to probe](silence-and-errors.md).
- A command that only sleeps gets more time by the wall clock if slow saves run beside it.
- A read shows progress only when it is answered.
- The adapters of 0.5 void a trial by `waited_seconds`, which a command with a time limit can now have without an outage.

## Cost

A request that waits takes one more lock, twice. A command with a time limit has its threads read from `/proc` once a second, and four times a second while it waits. Neither was measured, and the rollout benchmark was not run.
