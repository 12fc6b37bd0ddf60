# Shortening the manual

## Problem

The manual had 78,000 words without its generated pages, because each fix had added a sentence. A reader who wanted to run Harbor had to find it in the middle of `python.md`, between the rule for a download of over 64 MiB and the one for a seccomp listener. No page had a task that a newcomer could run. Most of `performance.md` was about earlier releases.

## Options

| option | verdict |
|---|---|
| Pack the sentences tighter | That is how the manual had become hard to read. "So it is at Harbor's `timeout_sec`" is short, and says nothing to a newcomer. |
| Keep every rule, and sort the pages into guides and reference | The guides get readable, but the reference would have 60,000 words, and nobody would keep it true. |
| Delete what no user needs | It loses reasons that the code does not give, such as why a punched hole is refused. |
| **Keep what changes a user's actions, and move the rest here** | Chosen. |

The test for a sentence was whether a trainer's author or an operator would act differently for knowing it. Sizes that refuse a request, stored formats and upgrade steps always stayed.

## Where the rest went

| what | where |
|---|---|
| rules for rare cases, with their reasons | [corner-cases/](corner-cases) |
| the constants of flow control and of the cache | [flow-control-rules](flow-control-rules.md) |
| the checkers' scenes | [checker-scenes](checker-scenes.md) |
| figures of earlier releases | [figures-until-0.7](figures-until-0.7.md) |
| the full table of metrics | `/metrics`, which describes each |

Those entries describe release 0.8, and are not kept up to date.

## What was stale

- `promises.md` cited the crate `mount`, which is now `fuse`.
- `python.md` said that a command can see half of a `put`, which is renamed whole.
- `troubleshooting.md` advised `--fsync background` for slow saves, where sealing is as quick and safe. The example of a tree search passed it too.
- `operations.md` said that Python clients of 0.6 and 0.7 still work, while the changelog says what they cannot do.
- `limits.md` placed the known issues in the README.
