# `enter` aborts if it can start no thread (open)

**Found by** following up a report that `enter` fails under `prlimit --nproc=0`.

**How it shows.** An ordinary user's `enter` under that limit panics and dies of SIGABRT. A shell shows 134, which a command could give too, and `--json` prints nothing. The command has not started.

**Cause.** Tokio's `spawn_blocking` panics if it has no thread and cannot start one.

**Wrong guesses.** It was reported as a regression, but 0.6 does the same. A command that sets that limit for itself, its parent or its sandbox's init does no harm to later ones, as root or as an ordinary user.

**Not fixed.** Panics abort, so this one cannot be caught, and a trial thread beforehand would only narrow the gap. Every blocking call of `enter` would need a thread whose start can fail.

**Test.** `test_enter_reports_that_it_has_no_thread` in `scenarios/commands/test_callers_without_threads.py` is the expected failure.
