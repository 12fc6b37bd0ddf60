# Renewals waited at each dead server

**Found by** the independent test of clients.

**How it showed.** With several dead servers in the list, a living client lost mounts that had a short `ttl`.

**Cause.** A refused renewal went to the next server only after a whole interval, and each new lease began at the same one.

**Fix.** A failure moves on after 20 ms, or 250 ms once all have failed. New leases begin at the server that last answered.

**Cost.** In an outage, a client tries more often.

**Test.** `test_renewals_pass_over_dead_servers` in `scenarios/clients/test_python_waits.py`.
