# A host whose own writes are slow is taken for dead

**Found by** a review of [the signs of life](outage-of-all-servers-ends-healthy-leases.md). The promise was then narrowed to hosts that write "within 4 s", and has been restored.

**How it showed.** A host was cut off from its server, and a proxy held its writes to the store back. A plain `resume` took its session.

**Cause.** A sign is due after 3 s, and has 4 s to arrive. A slow store gives it longer only if the server's own writes are slow too.

The store's client also gave each write up after 5 s, so a slower one never arrived at all.

**Fix.** [One rule](../one-rule-for-a-lapse.md) gives a sign the lease's whole host timeout, and one try at a time is not given up.

**Why a limit remains.** Take two runs. In one the host is killed. In the other a firewall rejects its traffic with the servers, and its next write takes a minute. For that minute the servers and the store receive just the same in both. The first run must be `fenced` within 12 s, so the second is too. A longer allowance only moves the line, and delays every dead host's callers by as much. Nor can the host warn of it, since the slowness may begin with the cut.

So the promise says that a sign counts when it arrives, the very first one too. `--host-timeout` moves the line for the leases that want it.

**Test.** `test_a_host_that_writes_slowly_to_the_store_is_not_taken_for_dead` in `scenarios/nodes/test_slow_signs_of_life.py`. As an expected failure it held the first sign back for a minute, which no rule can pass. It now holds every write for 6 s.
