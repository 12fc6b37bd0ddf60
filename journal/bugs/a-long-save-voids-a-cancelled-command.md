# An agent's own long save voids its zero

**Found by** the independent test of [the rule for time limits](../one-rule-for-time-limits.md). It is open.

**How it showed.** On a healthy store of 5 MB/s, a sealed trial's command wrote and synced 200 MB, and slept until Harbor's timeout. The trial had no score, since "an outage holds a command that was cancelled". An open session, or 1 MiB, gave a valid 0. It showed twice.

**Cause.** `_cut_short` in the adapters waits 30 s for a cancelled command's outcome, and takes a longer wait for an outage. That outcome waits at the gate behind the agent's own save.

**What could end it.** The adapter should wait for as long as the host answers and reports no stall, as `services` does. That was not tried, and there is no test yet.
