# A server that kept restarting kept a dead host's sessions held

**Found by** a review, and left open in [restarting-server-renews-every-term](restarting-server-renews-every-term.md).

**How it showed.** One of two servers restarted every 1.5 s. None of a killed host's 16 sessions could be resumed for 25 s, not even in the steady server's shards.

**Cause.** There were three. No lease lapsed just after a peer was lost. Each new leader counted a full term from its own start. And the third showed only once the others were gone: servers greet a new peer with the heartbeats of the last 3 s, the new one greets back with the same, and each arrival counted as fresh. A dead host's last heartbeat went to and fro for as long as the restarts lasted.

**Fix.** The first went with [the rule of signs of life](outage-of-all-servers-ends-healthy-leases.md). That rule also makes any member's verdict sound, since a host owes every member a sign. So silence is counted for each server, and one that has never heard of a host asks its peers. A heartbeat counts only the first time that a server sees it.

**What was rejected.** Giving a server shards only after it has run for a term would move them twice at every restart.

**What is left.** If every server restarts more often than each 11 s, none has listened for a host timeout. `--takeover` gets the session.

**Two designs for that.** Adding up each run's silence, as [terms](restarts-stretch-a-term.md) do, is unsafe alone: a run that heard the host and died before storing that has excused it from its signs. So a server would have to withhold "all have heard you" while a stored doubt names the host, and the four writes in a row would have to be stored too. Or no server says so in its first 7 s, and signs then cover any crash loop. That makes every host write at each ordinary restart, and still needs a stored time for each sign.

**An attempt.** We built the first in its plain form. A run stored a mark for each second in which it was asked about a host that it had not heard. Eight marks and a failed probe were a lapse, and a run that heard the host deleted them. In the simulation, with both servers restarted after every 2 s, a killed host was fenced in 12 to 16 s in all of 12 seeds, where none is in two minutes today. A live host whose firewall rejected for four seconds in five kept its lease.

It was not kept. By reading, marks that a failed or late request leaves behind count in a later crash loop, where a cut of an instant would then end a healthy lease. And every run must list the store to find the marks that it should delete. That risks a loss to cure a wait which `--takeover` ends.

**Test.** `a_dead_hosts_leases_lapse_in_every_shard_while_a_server_keeps_restarting` in `crates/testbed/sim/tests/signs_of_life.rs`. On the real program all 16 sessions were resumed after 7 s.

**Cost.** One call to each peer, when a new server is asked for a session whose host it has not heard of.
