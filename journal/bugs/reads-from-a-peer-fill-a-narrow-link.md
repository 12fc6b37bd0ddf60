# A program's reads from a peer filled a narrow link, and it had no score

**Found by** trying what [the work on narrow links](../narrow-links.md) had left untried.

**How it showed.** Sixteen cold reads of files that another host had written, on a link of the reader's own. The command had 14 s of `outage_seconds` at 1 Mbit/s with a queue of four packets, and 6 s at 256 kbit/s with one of 3 s. At 1 Mbit/s with 2 s it had none. Each was one run.

**Cause.** Only a slow read of the store made a host look at its link, and a peer sends whole blocks.

**Fix.** A peer's transfer now counts as traffic, as the store's does. Once the link is found narrow, the host hangs up on its peers, which is the only way to stop what their kernels already have, and reads from the store in pieces.

| version | four packets | 256 kbit/s, 3 s |
|---|---|---|
| progress by HTTP/2 frames, of up to 256 KiB | 3 of 3 had no outage | 1 of 3 |
| by packets | 18 of 19 | 3 of 3 |

The one failure was a stall of 1.0 s, just after the host had found its link narrow. A call to a server had lost its packets, and was waiting for TCP's next try. The reads had given way, so the link looked clear, and a second of silence was then enough. Now the finding starts every silence afresh, and such a silence needs 2 s. Reads of the store could have met that too.

That was not enough. A run of the whole suite for 0.9 had another stall of 1.0 s, which began a second after the finding. We infer that a piece had filled the queue of four packets again, since the link is clear only between pieces. So a silence needs 2 s for as long as the link is taken to be narrow, and a real one of 1 to 2 s counts against a limit there. `a_second_of_silence_is_no_stall_while_the_link_is_narrow` holds that rule. The failure was too rare to show that it has gone.

With 2 s of queue at 1 and 8 Mbit/s, and 20 ms at 8 Mbit/s, no run had an outage.

**Tests.** `test_own_reads_from_a_peer_on_a_hosts_narrow_link_are_no_outage`, and `a_link_that_has_just_cleared_still_explains_a_silence_from_before`.
