# An outage that failed no call was scored as a timeout

**Found by** the independent test of the clients as users have them.

**How it showed.** Three outages of 3.5 s used up an agent's 12 s, and it had a valid 0 in Harbor and in Inspect. So did one whose background job waited 11 s for the store.

**Cause.** The adapters learnt of outages only from failed attempts and from their own commands' clocks. A call that waits and then succeeds is in neither, nor is a background job.

**Fix.** Each trial asks its lease for a command that does not exist, once a second. The answer needs a server, the store and the host, and a silence of 2 s or more counts as an outage.

**What failed.** The first probe's failed attempts counted as retries, by the wall clock. The review of the fix found that an agent which blocked the event loop for 27 s then lost its 0. Now only ticks count, and only those that come on time (`test_an_agent_that_blocks_the_event_loop_is_not_held_up`).

**What is left.** An outage of under 3 s can fall between two probes. One that only cuts a host off from the store is counted only for a command that the adapter waits for.

**Test.** `test_an_outage_that_fails_no_call_is_not_the_agents_timeout` in `scenarios/test_harbor_scores.py`.

**Cost.** One call a second for each trial. A trial that runs out of time has no score even if it did not feel the outage.
