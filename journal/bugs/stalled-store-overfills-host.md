# A stalled store took a host past its capacity

**Found by** the independent test of the control plane.

**How it showed.** The store stood still for 10 s during 24 resumes. A host with a capacity of 4 mounted all 24.

**Cause.** A server forgets a grant at the next heartbeat, although its commit may still wait. The host never checked.

**Fix.** The host refuses a session past its capacity with `no_room`. A session's leases share one place there, so a takeover fits. The server then tries another host or queues the call again, and does not suspect the full one.

**Cost.** A refused mount costs the commits that take its lease back.

**Tests.** `test_a_stalled_store_overfills_no_host` in `scenarios/queueing/test_full_hosts.py`.
