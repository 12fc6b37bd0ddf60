# Servers of two releases pass no calls to each other (open)

**Found by** two independent reviews of the fixes. Raising the nodes' version to 5 caused it, so it shows only in the upgrade from 9e01e68.

**How it showed.** With one of two servers upgraded, the old command line paid 1.2 s for each call, and two of four commands that print 8 MB were `timed_out`. With one of three upgraded, a client that knew one URL lost 10 of its 24 mounts with a `ttl` of 10 s, though it renewed them. Their writes were saved.

**Cause.** `server/forward` is refused across versions, in both directions. The leader sees no outage, so clocks and terms run on.

**What is left.** No fix has been tried, and there is no test, which needs the old program. The lead is to keep `server/forward` at the path and bytes of version 4 for the calls of clients, as was done for `mount/shim`. It must still respect the proof that two nodes share a store.
