# An outage killed a sandbox whose owner was keeping it alive

**Found by** a tester of 0.8.

**How it showed.** The store froze for 18 s and held up a timely `set_timeout(15)`. The sandbox was deleted as the store came back, and its command ended as a timeout.

**Cause.** Every request, and the sweeper, enforced the deadline by the time at which its read was answered.

**Fix.** No request enforces a deadline. A sweeper does, once the cluster has answered for 2 s, and for as long again as it was kept waiting. [The state machine](../a-sandboxs-life.md) has the options.

**Test.** `test_an_outage_kills_no_sandbox_whose_owner_keeps_it_alive`.

**Cost.** One more read for each timeout. A new front ends an overdue sandbox 2 s later.
