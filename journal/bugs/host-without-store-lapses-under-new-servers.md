# A host that had lost only the store lost its leases under new servers

**Found by** the third independent test of the core, in two forms.

**How it showed.** A host lost the store, and both servers were restarted in turn. Its leases then showed as lapsed, so `delete --label` no longer held back, and a short stall let a plain `resume` take one. After one more restart, plain resumes took them with no stall.

**Cause.** A new server takes no heartbeat before the host has proved its store, which this one could not. Nor could it store a sign of life. Only the probe before each lapse kept its leases. But `show` sends no probe, one probe can miss, and a new leader that took a peer's word sent none.

**Fix.** A host whose sign is stuck, and whose heartbeats nobody answers, sends the sign to every server. That needs no proof: it names only a run, and so can do no more than keep the leases which that run already has. And a leader now probes the host whatever a peer says.

**What was rejected.** Taking heartbeats with no proof would let a host on another store be given sessions.

**Tests.** `test_a_host_without_the_store_keeps_its_leases_under_a_new_server` in `scenarios/nodes/test_sick_hosts.py`, and `a_new_server_takes_no_peers_word_over_the_answer_of_a_host` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** A new call between nodes. Each such host makes it to every server once in 2 s. A peer's verdict on a silent host takes up to 1.5 s longer.
