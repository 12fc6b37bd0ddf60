# Sharing a full link

[Flow control](overload.md) ended the collapse. Scripts that each strain one limit of the store then
showed six ways in which it still cost more than time in proportion. Wall times below are single runs
of a debug build on a machine loaded to three or more times its cores. The model is
`cargo run --release -p forklog-core --example limits`.

## One reader held up its neighbours

Fair queueing was keyed by the upload that a block belongs to, so all sessions of one base shared one
queue. A 4 KiB read waited 19 s behind a neighbour's 500. The key is now the lease that waits, and it
travels to the peer that fetches the block.

That was not enough, twice over. Fetches are shared, so the bystander may want a block that is already
at the end of the greedy reader's backlog. A fetch now moves to the earliest turn of anyone who joins
it. And the cache of chunks lets only the first reader load, so later ones never reached the fetch. We
considered having every reader go to the block cache. Siblings that read in step would then each read
the disk, so waiters only lend their place (`Packs::join_read`).

The read now takes 2.7 s, as one from another base does. That is the wave that was already in flight.

## A store that throttles

With 100 requests a second, hosts that were down to one transfer kept the budget empty, and commits
were refused as often as they were. A limit cannot go below one, so hosts now space their requests.

| tried | result |
|---|---|
| widen the gap after any failure | In the model with 32 connections, Jain's fairness fell from 1.00 to **0.08**. A host that holds a connection takes it again at once, and a spaced one always arrives to a full store |
| widen only on the first of several failures, to tell an outage | 5,549 refusals for 2,000 successes |
| widen on 503 and 429 only, by 1.25 | 602 refusals |
| the same by 1.4, and a gap that holds for longer before it falls (kept) | 95 to 99% of the budget used in the model. A bystander's median save is 53 ms against 36 calm |

Shrinking the gap a little with each success, as TCP would, was rejected on paper: at a refusal rate of
8% it needs some 100 successes, or half a minute, to recover. The gap therefore shrinks with time.

The price is that a host's own small read waits for its gap, up to 4 s in the model with 240 hosts on
500 requests a second. It waited 4 to 10 s before, in retries.

It also costs throughput in a short overload, which the model's steady second minute hid. Under the
request limit of `bench overload`, the readers get 57 to 64% of it, where they got 74% before any spacing.
We suspected the first wave, each of whose refusals widens the gap again. Widening only once a round gave
69% against 64%, in one run of each side by side, but recovery took 2.1 s against 0.5. That was too little
evidence to keep it, and the cause is still open.

## Slow connections

At 3 MB/s a connection, every transfer missed its target, and saves took 17 times as long as at 10. The
first entry says that one host cannot tell this from a link shared with hundreds. That is still so. What
it can do is try, and stop early.

| a trial ends | 64 hosts on 200 MB/s: connections, slowest small read | 240 hosts | 1 host, 1 MB/s a connection |
|---|---|---|---|
| (no trials) | not run | 240, 0.6 s | not run |
| after three transfers that are 1.5 times slower; every 20 s | 357, 1.6 s | 431, 2.1 s | 99% |
| at the first that is 1.25 times slower, unless it has earned credit; 10 to 160 s apart (kept) | 125, 0.25 s | 316, 1.2 s | 99% |

Three saves of 64 MiB take 7.1 s at 3 MB/s against 2.6 at 10. One run took 15 s before a rest let a new
trial begin at once: a trial at the earlier speed had used up the interval.

**What it costs.** Fairness between hosts on a shared link is worse: Jain's index is 0.35 for 64 hosts
and 0.66 for 240, because a host whose trial happens to succeed keeps a large share while it has
readers. The link stays full and each connection slows by at most a quarter, so a storm of fixed size
ends no later. Guesses get no part of a trial. A fixed, more generous target would be fair, but it only
moves the cliff, and makes one host on a narrow link queue in the network.

## A link that narrows under a wave

Twelve packs were in the kernel's buffers when the link fell to 3 MB/s. Their progress could not be seen,
so all timed out shortly before they would have arrived. We meant to cancel the youngest. But a closed
socket still sends what it has buffered, and the HTTP library has no way to reset one or to limit its
buffer, so a cancelled pack would be sent twice. Each upload now gets the time of those before it too.
Little is stored in the first minute, but every byte is useful, and each save needs all of its packs anyway.

## Listings in a versioned bucket

A takeover listed all slots, to count the fences, and gave a page 5 s. It now lists from the floor, which
skips the markers of deleted slots, and reads slot 1, which is always a fence, to notice a lost prefix. It
no longer notices the loss of only a middle fence below the floor. Dropping the listing altogether would
fence a wide gap in a damaged log, so it stays, with five minutes for a page.

## Three checks put back

- **Constant latency.** Transfers that start together wait together, and the link was 92% full. Starts on a
  full link are now staggered, and the test has its input again.
- **`bench overload`** counts only the readers' bytes again.
- **Seed 39510.** A queued fetch looks again each second for an owner of its block. The seed is in CI, but other changes
  moved its timing, and it now passes without the fix too. `hosts_that_meet_in_mid_storm_turn_to_each_other` holds it.

## Busy hosts taken for dead

In a cold storm on 201 machines, servers gave up on three healthy hosts whose pings took over 0.8 s. The limit
now grows with the slowest recent answer from any host. A frozen host in a calm cluster is still left after 1.2 s.
