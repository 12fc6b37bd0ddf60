# A fork of a dead host's lease was `held`, and never `fenced`

**Found by** a tester of 0.9, on separate machines.

**How it showed.** If `fork LEASE` was the first call to meet a dead host, it and each repeat were `held`. A trainer that recovers on `fenced` stopped.

**Cause.** The lease had lapsed, but only a `sync`, a `pause` or a resume ended it. So the fork got the bare session's refusal.

**Fix.** Such a call now goes through the function that `sync` uses, which ends the lease, or saves if its host has just come back. Merges, commits and reads of a lease share that path.

**Test.** `test_a_fork_that_is_the_first_to_meet_a_dead_host_is_fenced`.

**Cost.** None outside that case.
