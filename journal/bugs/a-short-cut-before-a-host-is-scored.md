# A cut of a few seconds between a server and a host was scored

**Found by** the independent test of [the rule for time limits](../one-rule-for-time-limits.md).

**How it showed.** The link from the server to the host was cut for 3 or 4 s under a call. Harbor gave a valid 0 where the control got 1, and Python had `outage_seconds` of 0. A cut of 8 s took the score away, as it should.

**Cause.** No call fails before about 4 s, the lease itself waits for nothing, and a server's list of stalls leaves out hosts.

**Fix.** The server sees the silence, and the host knows whether it was its own doing. So each judges its half, in `host_calls/cuts.rs` and `clock/stall_watch.rs`, and the host adds the time to the lease's total. The server already probes a quiet host while calls wait, so a healthy cluster sends nothing more.

| a silence of a second is no cut if | who knows |
|---|---|
| the probe before it or after it was slow, as in a lasting queue | the server |
| the server's own ticks were late | the server |
| the host's ticks were late, so that it was busy or frozen | the host |
| the host's link carried a transfer or a sealed container's frames, and no round trip was quick meanwhile | the host |

Only a call that began or ended in the cut was held up by it, so a long command beside one keeps its score. A call that its caller has cancelled counts too.

| option | why not |
|---|---|
| list hosts in the header of stalls | a client applies that to every call, so one host's cut would void the trials of all the others |
| a header for each answer | a cancelled call has no answer, and the adapters already ask the host before a score is final |
| let the server judge alone | a burst into a long queue has the shape of a cut: quick, silent, quick |
| let the host judge alone | it misses a cut of only the server's connection, and does not know that a call is on its way |

**What is left.** The silence counts from the first probe, up to 0.8 s after the cut began, so a cut of under 1.8 s can be missed. So can one of only the server's connection while the host has transfers and no quick round trip. The frames of an open session do not pass the host, so a burst of those into a queue of over a second could pass for a cut. That was not tried.

**Tests.** `scenarios/outcomes/test_brief_outages.py`, and `test_a_queue_on_the_hosts_link_holds_no_trial_up` for the other side.
