# Servers were dropped, and no log said why

**Found by** two runs of [the full-size step](../full-size-step.md).

**How it showed.** Live servers were dropped for a while after their requests to the store had timed out. Only the metrics showed even that.

**Cause.** Still unknown. We checked one guess by reading, that the roster's reads share connections with a server's busy threads, and it is wrong: the membership thread has its own. A server that has lost the store is rightly dropped, so the question is why it lost it. The 362 connections that were stuck in opening point to the network.

**Fix.** None yet, but the next time will tell. A verdict is logged with its grounds for each server. A server logs when it loses the store and gets it back. At most every 10 s, a node logs a request that failed, one that went unanswered, and, on a server, a connection that took over a second to open, which tells lost packets from a slow store.

**Test.** `scenarios/nodes/test_logged_causes.py`. The line for a slow connection has none.

**Cost.** None.
