# The simulation

## The problem

The faults that matter need three or four things to line up: a leader frozen with a PUT half sent,
while its successor checkpoints and a delete lands late. Real processes meet that once in hours, and
never twice in the same way.

## Options

| option | verdict |
|---|---|
| turmoil | It simulates sockets, so HTTP/2 and S3 would run too, and it steps every host's runtime each tick. The nodes already reach the world through two small traits. |
| A runtime for each node | Can really stop a frozen node's timers, at the same cost per tick. |
| One paused tokio runtime, with a gate on each node's store and network | **Chosen.** The clock jumps to the next timer, so 70 simulated seconds cost half a second. |

I built only the last. Its frozen node is harsher than a real one, since its timeouts fire while it
sleeps. That is fine for safety, and it means that a whole machine stalling had to be tried on real
processes: three servers stopped for 6 s and woken moved no shard.

Two surprises, both in tokio. A `watch` channel wakes its waiters in an order drawn from the
runtime's own generator, so exact replay needs `rng_seed`, and that needs `--cfg tokio_unstable`
(`.cargo/config.toml`). And `UnhandledPanic::ShutdownRuntime` aborts the process when a dropped task
wakes another, so a panic hook notices failed tasks instead.

## The checker

One model stepped beside the system would need to know the order of concurrent calls and the fate of
each unanswered one. So the checker works afterwards, on what clients saw. Each agent keeps every
state that its files went through and which of them each save acknowledged. Any read of a position,
through any fork, must then equal a state in the range that those saves allow.

## What it found

| seeds | what happened | outcome |
|---|---|---|
| 4 of the first 300 | Two damaged replies in a row for one checkpoint node made a resume, fork or merge `corrupt`. Chunks were read again only once. | Fixed: a chunk is read again several times. |
| `a_busy_leader_yields_through_the_store` | A challenger chased a busy leader's tail for 2 s. | Fixed; see [fencing-servers.md](fencing-servers.md). |
| 1 of 300 | A merge was told `held`, and another copy of it applied a second later, after the holder had paused. | By design: passing refusals are not remembered. `held` speaks for one copy of a call. |
| 3 of 300 | Sessions that no caller was told of. A fork's parent, or a create's result, was deleted while a copy of the call was unanswered. | By design: a key lasts as long as its session. `list` shows them. |
| 1 of 1,500 | The same for the children of a `spawn` whose retry was `fenced`, because a child's host had restarted. | As above. |

No seed has shown a lost write, a second tail or a changed fork. Seeds 0 to 9,999 all pass at
2b76f04: 208 simulated hours, 125,000 faults of nodes and links, 1.9 million acknowledged saves, 1.3
million mounts read and 92,000 merges. Seeds 10,000 to 11,999 pass with shards being added too.

## Where the checker was wrong

Each of these was a failing seed that turned out to be allowed.

- Renaming a file to its own name counted as a new state, so two saves at one position seemed to
  disagree. Equal states are now one.
- It took `held` and `not_found` to mean that no copy of a call would ever apply. It now allows one
  unexplained position for each refused merge, never at or below anything that the holder saved.
- It allowed no session that nobody was told of. It now allows as many children as refused calls
  asked for, and a new root only once a root has been deleted.
- It took every applied merge to fence the holder. An empty one writes nothing and fences nobody.
  The files at that position are now compared with the holder's, which a real merge would fail.

## Can it fail?

`scripts/prove-checks` breaks the code in four ways. The first failing seed for each:

| mutation | first version | now |
|---|---|---|
| no epoch check | 6 | 17 |
| acknowledge before the PUT | 16 | 6 |
| drop the merge key | 0 | 0 |
| delete fence slots | 138 | 12 |

One seed in 140 was too near to none. A frozen leader is hurt only if its successor has swept before
it wakes, and sweeps were rare. Most frozen servers now wake just after everyone else has checkpointed.

## The last run

Seeds 20,000 to 30,009, none used before, all kept the promises at `93a0303`.
