# A sandbox's life as one state machine

## The problem

Testers of 0.8 found seven ways in which a front deleted a sandbox that it should have kept, and several in which it let callers in too early. In each, a front acted on what it had read earlier, and nothing checked that where the action committed. The decisions were spread over six functions, and a sandbox had no recorded phase.

## What was chosen

`sandbox/machine` is a pure function from what a front has read, and a request, to one step. The phase and the deadline are labels. `label` and `resume` gained `only_if`, on labels and the epoch, and `delete` already had a condition on labels. The phase is written first and the lease follows, so any front can finish another's pause or waking.

## Options

| question | tried or considered | outcome |
|---|---|---|
| One label with a version, or two? | One label was the first design. | A queued resume names the label, so every `set_timeout` and every postponement would have cost it its place. With two, it names only the phase. No version is needed: `Waking` names its epoch, and other returns to a value mean the same thing. |
| Resume by `roll-back`, as 0.8 did? | It was the only call that named the last lease. | It could not follow a lease that was never mounted, and it took the places that are kept for forks. A conditional `resume` does neither. |
| No condition on the resume, with a sweeper that ends stray leases? | It would need no change to the cluster. | A stray lease whose host dies makes a paused sandbox look lost. The sweeper still ends stray leases, but only as a last resort. |
| May `pause` cancel a waking? | It could write the phase back. | Two callers could then knock each other back for ever. A waking counts as paused until it is ready, so such a pause simply came first. |
| How do racing `set_timeout` calls end? | Each retries until it has written. | With n callers that is n rounds. A call that finds a rival's later deadline, written since its own try, is ordered just before that and is done. |
| How does an outage put a deadline off? | Add up the outages that a front has seen. | That needs a probe of every shard each second, and a new front has seen none. Instead the sweeper reads the sandbox 2 s early, which is the probe that matters, and requests never enforce deadlines. An outage that ends over 2 s before the deadline buys nothing, since held calls have applied by then. |
| Which clock? | Only monotonic clocks: end a sandbox once the same label has been watched for its whole timeout. | That trusts no clock, but each restart of the only front would give every sandbox its whole timeout again. Two wall clocks that must agree cost one field. |

## The search

`machine/tests.rs` takes every interleaving of two requests and a sweeper, with a drain, a host's death and a jump in time, from four first states. Reads are split in two, as the real ones are. In every state it also lets a new front sweep and connect, which stands for a crash of all the others. Leaving out the phase, the deadline or the epoch from the condition each breaks a law.

Its first run showed a host that dies between the ready command and the write of `Running`. That proved to be the same as a death just after the write, so the law was corrected, and not the machine. Three free requests took over 20 s for a tenth of the search, so the third is always the sweeper. With two jumps in time it has 17 million states and takes 68 s of a core, and passed, so the suite has one.

## Cost

A waking takes one more commit, and so does a new sandbox that has a ready command. A plain create, a fork, a pause and a `set_timeout` take as many as before.
