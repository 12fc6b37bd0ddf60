# A count of writes held only for its own seed

**Found by** a change that added one request to a takeover, and so moved the simulation's latencies.

**How it showed.** `concurrent_commits_share_puts_and_an_idle_shard_is_silent` allows 5,000 commits five writes. Of 100 seeds, 7 made six, so an unrelated change could fail it.

**Cause.** The test was wrong. The commits take two slots, each with a spare, and the busy one is sent twice. Any write that draws a long latency is sent again as well, by design.

**Fix.** The bound of five stays, at the usual latencies, on 40 seeds. The test watches each PUT, and leaves out of the count only a hedge: a PUT of a key whose last PUT left at least 55 ms before, while no copy has been answered as stored. No other write depends on latency, except that a slow store gets no twin. So the bound holds for any seed.

**What failed.** Allowing six would have let a needless request in, and two seeds in 2,000 make seven. The first mend counted only on a store whose writes all take the median time. An independent review found that looser, since it bounded nothing that follows a slow write. Dropping hedges would make five hold outright, but every commit in a late slot would then wait for it.

**Test.** The same one, in `crates/testbed/sim/tests/log.rs`. Of 2,000 seeds, 40 made four writes, 1,811 five, 147 six and 2 seven. None made over five without its hedges. The test failed with each of five faults put into the driver: a twin for every slot, a twin for every spare, two hedges at once, a hedge at 60% of its time, and another PUT after a slow one had been stored.
