# Four waits that the rule for time limits misjudged

**Found by** the independent test of [the rule](../one-rule-for-time-limits.md). One was [a lease's own save](a-long-save-voids-a-cancelled-command.md).

## A brief freeze beside transfers

**How it showed.** A cold read of 100 MB needed 4.2 s of its 6, and the store froze three times for 1.7 s. It was `timed_out`, with no outage.

**Cause.** A second was enough only if no transfer had advanced for 2 s, in case a full link was starving the request.

**Fix.** A link can keep a packet back in only two ways, by a queue or by a drop, and both can be seen. A new connection's round trip shows a queue. The kernel's counts of segments that were sent again or arrived out of order show drops, which are looked at only while a transfer is advancing. If neither shows, the link explains nothing, however much it carries.

**Test.** `test_a_brief_freeze_of_the_store_in_a_cold_read_is_a_stall`, and `test_full_links.py` for links that delay and links that drop.

**What is left.** If the store's machine answers no connection either, the host cannot call its link clear, and the silence still needs 2 s.

## A blocked event loop

**How it showed.** A trainer blocked its loop for 27 s under a command, and the trial had no score. Its test had been shortened to 7 s.

**Cause.** The client's timeouts ran by the wall clock, and fired before it had read answers that had long arrived.

**Fix.** They run by a clock to which one turn of the loop adds 0.25 s at most, in `_loop_clock.py`. Servers count a peer's silence in their own ticks for the same reason. Time between two failures still counts by the wall clock, so a slow loop hides no outage.

**Test.** `test_an_agent_that_holds_up_the_event_loop_causes_no_stall`, with 27 s again.

## Own reads on a narrow link

**How it showed.** Sixteen cold reads filled a link of 1 Mbit/s, and the command had `outage_seconds` of 44.

**What we found.** We had blamed the host's rule. But the host counted no stall, and timed the command out at 20 s. The seconds were the caller's, whose calls really failed. That test puts the caller, the servers and the store behind the one link, and both ways share its queue, so a round trip takes up to 6 s. The host had 13 connections open, and the two servers about 200. So we gave only the host a narrow link, with a queue for each way. Single runs had misled us here: two cases that passed at first failed the next time.

**Fix.** No judgement helps once calls really fail, so the host now keeps the queue short. Its limit on reads had fallen only as transfers ended, which on such a link takes many seconds, and a transfer that was retried kept its place. Now, while several reads advance slowly, it times a new connection to the store. If that takes over 250 ms, the limit drops to its least at once, and the reads beyond it are abandoned and wait their turn again.

| link | queue | runs with no outage, before | after |
|---|---|---|---|
| 8 Mbit/s, shared by all | 2 s | 1 of 2 | 10 of 10 |
| 1 Mbit/s, the host's | 2 s | 1 of 2 | 9 of 9 |
| 8 Mbit/s, the host's | 20 ms | 1 of 1 | 4 of 4 |
| 1 Mbit/s, the host's | 50 ms, or four packets | 1 of 2 | 2 of 10, and 0 of 6 if drops made reads give way too |
| 1 Mbit/s, shared by all | 2 s | 0 of 2 | 0 of 5 |
| 256 kbit/s, the host's | 3 s | 0 of 1 | not run |
| 64 kbit/s, the host's | 30 s | 0 of 1, with the lease lost | not run |

**What failed.** In the first five runs of each case we also had reads give way when a tenth of the segments were lost. Drops fell from about 150 a second to 12, and yet the queue of four packets got worse. The one connection that was left kept it exactly full, with 6,056 of its 6,250 bytes, so we infer that no call's packet ever fitted. That trigger was taken out, and the case is open. It is in no test: it broke the promise in only 8 of 10 runs, so it cannot be a strict expected failure. `read_through(scene, 1000, 0.05)` in `test_full_links.py` shows it. That was the case `drops` at first. The case of that name now has 8 Mbit/s and 13 packets, which is easier, and only guards against a lossy link passing for a stall.

So the line is at a round trip of about 3 s, after which nodes give a connection up. It is open past that, and `test_own_reads_into_a_queue_of_many_seconds_are_no_outage` is its expected failure.

**Why no rule removes it.** Suppose that the link narrows to a rate *r* while *b* bytes are on their way to the host, and that its queue holds them. For *b*/*r* seconds nothing else arrives, so a server sees just what it would see of a cut that long.

1. To judge it otherwise, a server would have to wait *b*/*r* seconds before it fails a call or ends a lease. No bound on *r* is known, so a dead host would hold its sessions for ever. Once the lease is lost there is no result to score, whoever is blamed.
2. To prevent it, *b* must stay under 3 s of *r* at all times, since the host learns of *r* only from the bytes that it has already asked for. For 64 kbit/s that is 24 KB in flight, which at S3's 30 ms caps a healthy host at 0.8 MB/s.

That proves it only for a link that narrows [in the middle of a burst](../narrow-links.md#that-is-no-proof). On one that is always narrow, a host could remember its rate, and never ask for more than a second of it. That would also spare a queue of a few packets. It was not built: today a host forgets its limit after a few seconds of rest, and cannot ask for less than one connection brings. Uploads and a container's own network do not give way at all.

It has [since been built](../narrow-links.md), for saves and output too, and the queue of four packets is in the tests again.
