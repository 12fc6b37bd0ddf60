# A lost server left a step's session, although its caller lived

**Found by** the independent test of builds.

**How it showed.** After a failover another build took the shared step, and the first session stayed.

**Cause.** A run looked for the sessions of earlier runs only if it had made one itself.

**Fix.** The build's record says that it has begun before, and such a run deletes them before its first step. That also frees their leases, for which a team at its limit had waited a minute.

**Test.** `test_a_lost_servers_session_goes_although_another_build_takes_its_step` in `scenarios/builds/test_clean_up.py`.

**Cost.** None.
