# A takeover in four trips

## The problem

On a store that took 2 s for each request, a shard's takeover could outlast a client's 30 s. The simulation of a split on such a store showed it: `a_split_on_a_slow_store_ends_no_lease` failed after about one change of timing in three, whatever the change was about.

A takeover made eight trips to the store, one after another, and ten if the log's tail was long:

| step | trips |
|---|---|
| restoring slots from spares: the head, then two listings | 2 |
| looking for lost commits: the recorded ends, then that slot | 2 |
| the replay: the head, then 8, 64 and 256 slots | 2 to 4 |
| the fence, then the head | 2 |

## What was chosen

**The first three steps run side by side.** Only the writes wait for the checks. The protocol needed no change, since its model already lets a server stop for any time between two requests, and a restored slot is one that arrives late. If a check or the replay finds damage, it looks again once the slots are restored.

**The replay's second round reads up to the end of the listing** that the first round made.

That leaves four trips, or five with a long tail. The last two cannot overlap: the swap of the head is what shows that the fence was at the log's end.

## What it gained

The wait of a `sync` just after the split heals, over seeds 0 to 149 of that simulation. A third of them have the 2 s store. The tails there are short, so this measures only the first change.

| | the longest waits, in seconds |
|---|---|
| before | 33, 32, 32, 25, 21, 19, 17, 9 |
| after | 23, 14, 13, 12, 4 |
| after, with seeds 150 to 449 | 23, 21, 14, 13, 11, 9, 6 |

## Not done

Reading the head once for all three steps would save two requests and no time. It would tie the checks to the driver, and `forklog check` uses one of them alone.

`concurrent_commits_share_puts_and_an_idle_shard_is_silent` allows five writes. Over 100 seeds there are four in 4, five in 89 and six in 7, both before and after. The test was [mended later](bugs/count-of-shared-puts-rests-on-its-seed.md).
