# A slow store counted against a time limit

**Found by** the developers.

**How it showed.** With 400 ms added to each request to the store, thirty `fsync`s reached a limit of 6 s.

**Cause.** The clock stopped only for a request that had failed, or had had no answer for 2 s.

**Fix.** A host times one fixed read of the store as it starts, and again up to four times a second while a command's lease waits. If those answers all take 250 ms longer than its quickest did, for 2 s or more, that time counts as an outage for the leases that are waiting.

**Options that lost.** A lower threshold for the command's own requests would let it stop its clock, since it chooses their size, and a loop of `fsync`s would collect every store's rare slow answers. With a threshold that is not relative, such a loop on a distant store would always end as `interrupted`, which is not scored. The leader's confirmation of a lease is no fixed request, since it waits for the commits before it.

**What is left.** A store that has always been slow, or is less than 250 ms behind, has ordinary latency, which must count. A lease with over 1 MiB unsaved is not excused, since it may be what fills the link. A `--log-store` is not timed. This fix missed [a command's own reads](own-reads-pass-for-slow-store.md) and [its streams](slow-store-times-out-streaming-command.md).

Since 0.6 this rule serves only busy commands and streams. An idle command pays [a fixed price for waiting](../price-of-waiting.md).

**Tests.** `test_a_slow_store_stops_the_clock` and `test_a_command_that_fills_the_link_to_the_store_is_timed_out` in `scenarios/outcomes/test_command_clocks.py`, and one in `crates/hosting/exec/src/pace.rs`.

**Cost.** Three reads as a host starts, and up to four a second for each host while a command waits. If a store becomes slower for good, commands that wait for it for `--timeout` in all are `interrupted` until the host is reloaded.
