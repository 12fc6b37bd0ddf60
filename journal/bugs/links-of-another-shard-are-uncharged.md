# A merge between shards is not charged for its source's links

**Found by** the developers, by reading: see [bounded merges](../bounded-merges.md).

**How it showed.** A session descended from 80 merges, each with 250 KB of globs. Sixteen merges of it into sessions of another shard took 572 to 714 MiB on a server with `--work-memory-mib 256`.

**Cause.** The source's leader sends all of its links in one answer, and each merge keeps its own copy. Neither side is charged.

**What is left.** It is open, and no fix was tried. The leader that answers cannot simply wait for the budget, since the merge that asks may hold it on the same server.

**Test.** `test_a_merge_is_charged_for_the_links_of_its_source` in `scenarios/test_uncharged_memory.py` is the expected failure.
