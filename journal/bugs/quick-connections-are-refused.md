# A small container was refused after a quick series of connections

**Found by** the developers, as what was left of [the bound on the helper's memory](network-helper-outgrows-its-lease.md), which caused it.

**How it showed.** A container of 32 MiB made 1,000 connections, one after another, and one was refused.

**Cause.** libslirp keeps a closed connection's buffers for 10 s, and the guard refused whatever came while the helper was at its limit.

**Fix.** That memory comes back by itself, so waiting is enough. In the last quarter of the limit, the guard holds each `connect` for the time in which the remaining room would last 10 s if every connection filled its buffers. The helper has one thread and counts ticks, so one long pause would free nothing, and none is over 0.5 s.

In the test the helper peaked at 25.3 MiB, and the series took about 42 s.

**Test.** `test_closed_sockets_cost_a_small_container_no_connection` in `scenarios/confinement/test_helper_bounds.py` now makes 1,000 connections in place of 300.

**Cost.** The lease's other connections stand still during each pause.
