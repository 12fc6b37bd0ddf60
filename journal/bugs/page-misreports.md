# Six things that the status page told wrongly

**Found by** an earlier review. They were among the known issues of 0.8.

**How it showed.** (1) In an outage of the store, a team was told that the server does not answer. (2) A restarted server forgot a dead peer. (3) A server that died in an outage showed as up. (4) Each poll of a queued call counted as a failure, and in `rate_limited` too. (5) A found session was drawn out of sight. (6) A failed search's message stayed.

**Cause.** (1) Every call of a team first looked up its namespace. (2) Departures were only in one server's memory. (3) The page listed the roster, which cannot change without the store. (4) Metrics went by the error's kind. (5, 6) The script neither scrolled nor cleared.

**Fix.** (1) `cluster/status` needs no namespace, and the page shows it even with no overview. (2) Pings carry the departures. The roster could, but then even a restart of every server would show ten minutes of history that nobody needs to act on. (3) Each member has `silent`. (4) Such a call's outcome is `queued`. (5, 6) It does both.

**Test.** The six of `scenarios/nodes/test_page_misreports.py`.

**Cost.** A ping's answer grows by about 50 bytes for each server that has left in ten minutes. If all servers restart together, the dead are still forgotten.
