# An outage that tripped a test's own time limit was scored

**Found by** the independent test of clients.

**How it showed.** A verifier ran `timeout 4` over an `fsync` while the store was silent for 8 s. A right solution got a valid 0, in Harbor and in Inspect.

**Cause.** Outages took a score away only if a framework's limit ran out. Clocks inside the container run on through them too.

**Fix.** A host keeps a clock for each lease that is probed, which sees background processes and a slow store as well. Once outages have kept its processes waiting for 2 s in all, the trial has no score.

**What is left.** Shorter waits count as latency.

**Test.** `test_an_outage_is_not_the_tasks_own_timeout` in `scenarios/adapters/test_harbor_scores.py`. The test of an outage of the host alone now expects this rule's message, which comes first.

**Cost.** Such a trial has no score even if it would have passed. A host asks itself about each probed lease four times a second.
