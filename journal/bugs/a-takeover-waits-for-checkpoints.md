# A takeover of a long tail waits for the store to take packs

**Found by** a tester of the servers' budget of memory.

**How it showed.** After a takeover of long tails, 6 of 8 shards stayed shut for the 40 s in which the store refused packs. They opened within 6 s of the fault's end. Release 0.8 opens all in 4.3 s.

**Cause.** A tail that does not fit [the budget](../one-budget-for-tails.md) is folded before its shard opens, and a fold writes packs.

**Open.** It is the price of keeping the budget. No fix has been tried, and it has no test.
