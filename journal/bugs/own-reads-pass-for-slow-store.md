# A command's own reads passed for a slow store

**Found by** a review of [the fix for a slow store](slow-store-counts-against-limit.md), which caused it.

**How it showed.** On a link of 40 Mbit/s with a queue of 400 ms, a command read 16 cold files at once and slept. It was `interrupted` in place of `timed_out`. At 16 Mbit/s, 12 s and over 15 s were excused in two runs.

**Cause.** The host's fixed read waited in the queue that the command had filled, and only a lease's saves ruled that out.

**Fix.** If the read takes over 100 ms, the host also opens a connection to the store, and takes the kernel's figure for its round trip. A store's kernel answers however slow the store is, so that is the link's share. Four times as much is taken off the read's time, and if no connection is made in 1 s, all of it is.

**Options that lost.** A count of the lease's own fetches would miss what its container downloads, and would excuse no cold read from a slow store.

**What is left.** A proxy on the host's side of the queue hides the link, and a command whose reads overload the store itself is excused. Neither was run. Also, [an older rule](own-reads-pass-for-outage.md) still excuses a few seconds on such links.

**Test.** `test_a_commands_own_reads_do_not_pass_for_a_slow_store` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** Up to three bare connections a second to the store, while a command waits and the store takes over 100 ms. A delay of under 2 s in the network counts towards a limit again, whoever causes it.
