# A host that had lost the store drew new sessions

**Found by** cutting one real host in ten off from the store, under a hundred agents.

**How it showed.** That host got 75 of 290 new sessions, and all 75 failed to sync. Its `/readyz` said 200.

**Cause.** Heartbeats said nothing of saving. Callers gave its sessions up, so it stayed the emptiest host.

**Fix.** A host whose requests to the store have been failing for 1.5 s says so in its heartbeats, and is not ready. It then ranks after every other host. It clears that only after a trial write, because once its sessions have gone it has no request that could fail, and would otherwise draw the next batch. In the same case it then got none of the 246 sessions that began over 10 s after the cut, and none failed (one run, at a load of 130 on 32 cores).

**Not chosen.** Leaving such a host out altogether needs a second rule for an outage that every host shares. Ranking it last needs none. The age of the oldest stalled save would also blame a host for one shard's trouble.

**Test.** `scenarios/nodes/test_sick_hosts.py`, which fails on 0.5, and `a_host_without_the_store_gets_sessions_only_if_no_other_can`.

**Cost.** An idle host asks the store nothing, so it learns of the loss only from its first sessions. One that is named, or is the only one with room, still gets sessions.
