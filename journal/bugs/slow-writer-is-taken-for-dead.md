# A host whose own writes are slow is taken for dead

**Found by** a review of [the signs of life](outage-of-all-servers-ends-healthy-leases.md). The promise was then narrowed to hosts that write "within 4 s", and has been restored. It is open.

**How it showed.** A host was cut off from its server, and a proxy held its writes to the store back. A plain `resume` took its session.

**Cause.** A sign is due after 3 s, and has 4 s to arrive. A slow store gives it longer only if the server's own writes are slow too.

**Why no fix is possible.** Take two runs. In one the host is killed. In the other a firewall rejects its traffic with the servers, and its next write takes a minute. For that minute the servers and the store receive just the same in both. The first run must be `fenced` within 8 s, so the second is too. A longer allowance only moves the line, and delays every dead host's callers by as much. Nor can the host warn of it, since the slowness may begin with the cut.

Where packets are dropped and not rejected, [the allowance for a stall](short-stall-ends-a-lease.md) gives the first sign 5 to 7 s.

**Test.** The expected failure `test_a_host_that_writes_slowly_to_the_store_is_not_taken_for_dead` in `scenarios/nodes/test_slow_signs_of_life.py`.
