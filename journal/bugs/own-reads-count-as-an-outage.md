# A command's own reads still count as an outage

**Found by** a review of loosened tests. `test_a_commands_own_reads_do_not_pass_for_an_outage` had stopped checking what its name says.

**How it showed.** Sixteen cold reads filled a link of 8 Mbit/s, which all the nodes and a sound store shared. With a queue of 0.8 s, 5 of 10 commands had `outage_seconds`, from 0.1 to 2.3, on a busy machine. Three of those had over 2 s. By reading, that is enough for the adapters to void a trial, so an agent could lose its 0 in this way. Every command was rightly timed out.

**Cause.** We had guessed that the probes for [a sign of life](../silence-and-errors.md) were lost in the queue. A build that logged each event showed otherwise. In six runs no service was silent for too long, and the two commands with `outage_seconds` had both met *failed* reads, while other reads had advanced under 0.1 s before. We take those for connections that the queue had starved until the client gave them up. A failure outweighed every sign of life. In one run a server's connection was given up too.

**Fix.** A request that fails after 2 s or more is only silent, if its service has answered within 0.5 s or a measured queue explains the wait. Its retry carries that silence on, so a queue still hides a dead server for no more than eight round trips. A probe's answer does not have this effect, so a store that stalls only large uploads still counts.

**What is left.** By reading, a silence of 2 s in which every probe of the link is lost still counts, and so does a late failure with no recent measurement. A cut link looks just the same.

**Tests.** `a_request_that_a_full_link_starves_is_only_silent` in `crates/common/core/src/outages.rs`. `test_a_commands_own_reads_do_not_pass_for_an_outage` stays an expected failure that may pass, for what is left.
