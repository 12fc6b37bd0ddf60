# An outage that failed no call was scored as a timeout

**Found by** the independent test of the clients as users have them.

**How it showed.** Three outages of 3.5 s used up an agent's 12 s, and it had a valid 0 in Harbor and in Inspect. So did one whose background job waited 11 s for the store.

**Cause.** The adapters learnt of outages only from failed attempts and from their own commands' clocks. A call that waits and then succeeds is in neither, nor is a background job.

**Fix.** Each trial asks its lease for a command that does not exist, once a second. The answer needs a server, the store and the host, and a silence of 2 s or more counts as an outage.

**What failed.** The first probe's failed attempts counted as retries, by the wall clock. The review of the fix found that an agent which blocked the event loop for 27 s then lost its 0. Now only ticks count, and only those that come on time (`test_an_agent_that_blocks_the_event_loop_is_not_held_up`).

**Test.** `test_an_outage_that_fails_no_call_is_not_the_agents_timeout` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** One call a second for each trial. A trial that runs out of time has no score even if it did not feel the outage.

## Short outages, and those of one host

**Found by** reading the first fix.

**Cause.** A silence was counted from the probe's start, up to a second after the outage's. And a host answers a probe without the store.

**Fix.** Probes go twice a second, and a silence counts from the last answer, so each of 2 s is seen. Anything shorter is latency, as it is for a command's clock. The probe has an empty key, for which the host tells what a command's clock would be told: its count of outages, and whether the lease is waiting.

**Options that lost.** A `sleep` with a time limit in place of the probe needs no new field, but the agent could see it, kill it, or starve it and so void its own 0. The host's count alone would void every timeout on a busy host whose store fails now and then.

**Test.** `test_an_outage_between_two_probes_is_not_the_agents_timeout` and `test_an_outage_of_the_host_alone_is_not_the_agents_timeout`.

**Cost.** Two calls a second for each trial. A command's wait is counted twice, by its clock and by the probe.
