# A drain lost an E2B sandbox whose last outcome nobody had read

**Found by** a record of 0.8, after a front was killed.

**How it showed.** Such a sandbox does not move for 30 s, and the packaged notice is 20 s.

**Cause and fix.** An unread outcome keeps only a healthy lease from moving. Since [the cluster decides moves](../moves-decided-by-the-cluster.md), the pause at the deadline stores a survey in which it is no obstacle, and the sandbox goes on at its next call. No test showed that, so the bug had stayed on the list. The outcome itself is gone then, as under E2B.

**Test.** `test_a_drain_loses_no_sandbox_whose_outcome_a_killed_front_left_unread`, which needed no further change.
