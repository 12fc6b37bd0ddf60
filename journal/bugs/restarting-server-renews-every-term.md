# A server that keeps restarting started every term anew

**Found by** a lead from a review, and then shown on the real program.

**How it shows.** One of two servers was killed and started again and again, beside eight mounts.

| pause between restarts | what should end the leases | result |
|---|---|---|
| 1 s | a `--ttl` of 15 s | none had ended after 50 s |
| 1 s | their host is killed | four stayed `held` for 49 s |
| 1 s | their host is frozen | four stayed `held` for 32 s |
| 5 s | their host is frozen | all were still `held` after 50 s |
| 5 s | the `--ttl`, or a killed host | they ended within 16 s and 6 s |

Nothing is lost, and `--takeover` gets the session.

**Cause.** Renewals and heartbeats are kept in memory, so a new leader must grant a full term. A server that joins takes its share of the shards at once, however short its last run was. A server that has just lost its only peer also takes no host for dead for 5 s.

**Fix.** Leaders hand on a clock, which runs while they could take renewals. A leader whose predecessor also left with leases unrenewed marks each of those with that clock's time, and a renewal removes its mark before it is answered. A mark that is a term old, and at least 20 s, ends the term. A lone failover writes only the clock, at ever longer intervals.

**What was rejected.** Storing each renewal costs a commit for each, always. Marking at every failover costs two for each of 120,000 leases, just when the servers have least to spare.

**What is left (open).** A dead host's session can still stay `held`. A new leader could count a host's silence from what earlier ones heard, but one that was itself cut off would then end live leases, which loses writes.

Both that and the late end of a term were fixed later: see [the dead host](restarting-server-keeps-dead-hosts-leases.md) and [the term](restarts-stretch-a-term.md).

**Test.** `a_term_ends_although_its_server_keeps_restarting_and_a_renewed_one_does_not` in `crates/testbed/sim/tests/lost_hosts.rs` allows a term of 30 s less than 45 s in all. With restarts of a second every 3 s, it ended after 42 to 45 s in all. `scenarios/nodes/test_crash_loops.py` allows the real program about as long, and there it ends after about 40 s.
