# Large forks killed servers again and again

**Found by** a tester of 0.8.

**How it showed.** One client forked 400 sessions 10,000 ways each. Two servers of 4 GiB were killed 20 to 42 times, and went on dying as they restarted, with no load. Plain saves on a slow store took one to 5 GiB.

**Cause.** Each shard could have a tail of 256 MiB in stored bytes, and small rows take several times that in memory. No budget was shared. A takeover loaded up to 32 whole tails at once, and a cold start loaded each a second time to check it.

**Fix.** [One budget for all tails](../one-budget-for-tails.md).

**Test.** `crates/control/log/tests/budget.rs`.

**Cost.** A takeover lists its slots before it reads any, which is one more round trip for a tail of under eight slots. A tail that does not fit is read twice and folded before its shard opens.
