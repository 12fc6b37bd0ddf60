# A merge between shards was not charged for its source's links

**Found by** the developers, by reading: see [bounded merges](../bounded-merges.md).

**How it showed.** A session descended from 80 merges, each with 250 KB of globs. Sixteen merges of it into sessions of another shard took 572 to 714 MiB on a server with `--work-memory-mib 256`.

**Cause.** The source's leader sends all of its links in one answer, and each merge keeps its own copy. Neither side is charged.

**Fix.** The leader that answers cannot wait for the budget, since the merge that asks may hold it on the same server. So the merge pays ahead, for eight copies of an answer of 512 KiB, and says how much it has paid for. The leader reads one row at a time and keeps no more than that. If there is more, it gives only the size, and the merge pays and asks again.

**What failed.** Four copies were too few. The test failed once in a full run, at 317 MiB for a budget of 256, and six more runs gave 144 to 284. Keeping all four charged until the search ended gave up to 345 in twelve runs. That is 8.5 copies for each of the two merges that fit at once, so a merge now pays for eight and the eighth that it allows for growth. The test's merges are therefore refused, and no test has links that need a second call and fit.

**What is left.** When the two are on different servers, the leader's copy counts against the budget of the one that asks.

**Test.** `test_a_merge_is_charged_for_the_links_of_its_source` in `scenarios/overload/test_uncharged_memory.py`.

**Cost.** Over 512 KiB of links take a second call, and a merge whose links pass an eighteenth of the budget is `invalid`. The leader makes one scan for each row, where it made one for each session. Neither was timed.
