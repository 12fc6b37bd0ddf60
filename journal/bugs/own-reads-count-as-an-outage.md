# A command's own reads still count as an outage

**Found by** a review of loosened tests. `test_a_commands_own_reads_do_not_pass_for_an_outage` had stopped checking what its name says.

**How it showed.** Sixteen cold reads filled a link of 8 Mbit/s, which all the nodes and a sound store shared. With a queue of 0.8 s, 5 of 10 commands had `outage_seconds`, from 0.1 to 2.3, on a busy machine. Three of those had over 2 s. By reading, that is enough for the adapters to void a trial, so an agent could lose its 0 in this way. Every command was rightly timed out.

**Cause.** We had guessed that the probes for [a sign of life](../silence-and-errors.md) were lost in the queue. A build that logged each event showed otherwise. In six runs no service was silent for too long, and the two commands with `outage_seconds` had both met *failed* reads, while other reads had advanced under 0.1 s before. We take those for connections that the queue had starved until the client gave them up. A failure outweighed every sign of life. In one run a server's connection was given up too.

**Fix.** A request that fails after 2 s or more is only silent, if its service has answered within 0.5 s or a measured queue explains the wait. Its retry carries that silence on, so a queue still hides a dead server for no more than eight round trips. A probe's answer does not have this effect, so a store that stalls only large uploads still counts.

**A second attempt.** With a limit of 20 s again, the test's link gave no outage in 4 of 4 runs, so we narrowed it. A build that logged each event then showed that the probes were not lost, but late. With a round trip of over 2 s, none can be back before the silence counts. The silent service was a leader, and not the store.

- A probe that is overdue while other transfers advance now counts as a queue of at least its age. A cut link carries nothing, so it is still an outage.
- While a queue is known, a young call to a leader that fails with its connection is only silent too.
- That left about 2.5 s in 6 of 7 runs at 2 Mbit/s, because each new silence started with young probes. They now go on for as long as there is a queue and traffic, and the last measurement is kept.

Each run read for 45 s through a queue of 2 s each way, on a busy machine.

| link | `outage_seconds` before | after |
|---|---|---|
| 4 Mbit/s | 3.1 and 3.7 | none in 3 runs |
| 2 Mbit/s | 4.3, 5.5, 42.9 and 42.9 | none in 3 runs, 5.1 and 6.2 |

**What is left.** Nodes give a new connection 3 s, a silent one 4 s, and the store 5 s. Past such a round trip, requests really fail. At 1 Mbit/s nothing got through for minutes, and the caller, who shared the link, got `unavailable`. That is a true outage, and a host cannot know whose traffic caused it. Only keeping the queue short would help, which is the router's part, or needs a limit on each lease's traffic.

**Tests.** `a_request_that_a_full_link_starves_is_only_silent` in `crates/common/core/src/outages/mod.rs`, and `lost_probes_show_a_full_link_only_while_it_carries_data` in `crates/cli/src/nodes/silence_probes.rs`. `test_a_commands_own_reads_do_not_pass_for_an_outage` has its limit of 20 s and its three tries back, and a fourth at 1 Mbit/s. It stays an expected failure that may pass.

**Cost.** Two bare connections a second to the store, for as long as a link has traffic and a round trip of over 250 ms. If only new connections to the store hang, a dead server can pass for a queue for up to 42 s.

**How it ended.** Under [one rule](../one-rule-for-time-limits.md), a request that is given up no longer outweighs the signs of a full link. The test is a plain one at 8 Mbit/s, with queues of 0.8 s and 2 s. A queue so long that nothing gets through in time is [still open](waits-that-the-rule-of-stalls-misjudges.md#own-reads-on-a-narrow-link).
