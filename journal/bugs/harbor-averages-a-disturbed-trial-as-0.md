# The documented `harbor run` averaged a disturbed trial as 0

**Found by** following the README while a host was killed.

**How it showed.** The adapter rightly withheld the trial's reward. But Harbor's mean counts a trial with no reward as 0, it repeats
nothing by default, and it exits 0. The only sign was a count of exceptions in its table. The flags that repeat such a trial were
named only in the middle of a long paragraph of the manual.

**Fix.** Every example now has `--max-retries 3 --retry-include RuntimeRequestError`. A job that still ends with a disturbed trial
prints a warning below Harbor's results, with the trials, their causes and the command that runs them again
(`python/src/forklog/_harbor_jobs.py`).

**What was rejected.** The adapter could reach into the job, and change its retry policy or its mean. But a repeat spends the
user's tokens, and the job's stored configuration would no longer say what it did. A warning at each trial's end would scroll away
in a long job, and would be wrong if the trial were then repeated.

**Tests.** `scenarios/adapters/test_harbor_warnings.py`.
