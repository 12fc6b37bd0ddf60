# A cut of a few seconds between a server and a host is scored

**Found by** the independent test of [the rule for time limits](../one-rule-for-time-limits.md). It is open.

**How it showed.** The link from the server to the host was cut for 3 or 4 s under a call. Harbor gave a valid 0 where the control got 1, and Python had `outage_seconds` of 0. A cut of 8 s took the score away, as it should. It showed twice.

**Cause.** No call fails before about 4 s, the lease itself waits for nothing, and a server's list of stalls leaves out hosts.

**What could end it.** A server could list a host that answers no small request among its stalls. It would have to tell that from a queue on the same link, which a program can fill. That was not tried, and there is no test yet.
