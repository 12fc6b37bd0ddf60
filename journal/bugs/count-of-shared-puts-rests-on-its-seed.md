# A count of writes held only for its own seed

**Found by** a change that added one request to a takeover, and so moved the simulation's latencies.

**How it showed.** `concurrent_commits_share_puts_and_an_idle_shard_is_silent` allows 5,000 commits five writes. Of 100 seeds, 7 made six, so an unrelated change could fail it.

**Cause.** The test was wrong. The commits take two slots, each with a spare, and the busy one is sent twice. Any write that draws a long latency is sent again as well, by design.

**Fix.** The bound stays, and now holds on a store whose writes all take the median time. There each of 20 seeds makes exactly five. Another 20 seeds keep the usual latencies, and all 40 must store at most two slots and then fall silent. Allowing six was rejected, since that would have let a needless request in.

**Test.** The same one, in `crates/testbed/sim/tests/log.rs`.
