# A server that keeps restarting starts every term anew (open)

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

**Fix.** None was tried. Storing each renewal would mend the `--ttl`, at a commit for each. A new leader could count a host's silence from what its server heard before, but a server that was itself cut off would then end live leases.

**Test.** `scenarios/nodes/test_crash_loops.py` has the expected failure, for the `--ttl`.
