# A slow store was scored as an agent's timeout

**Found by** a later independent test of clients.

**How it showed.** With 400 ms added to each request to the store, forty quick commands used up a limit of 12 s, and the reward was a valid 0.

**Cause.** Each call waits for the store, but no process waited in the mount, and no answer took 2 s.

**Fix.** The probe is always the same call, so the adapter times it as a host [times the store](slow-store-counts-against-limit.md). Answers that are 250 ms behind the quickest, for 2 s on end, count as an outage if a framework's limit runs out.

**Test.** `test_a_slow_store_is_not_the_agents_timeout` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** A trial that times out after such a spell has no score, whatever made the probe slow.
