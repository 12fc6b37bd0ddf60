# A server's address with no scheme ended leases

**Found by** a later independent test.

**How it showed.** A host was given `--servers https://a:1,b:2`. It started, and worked while the first server did. When that one was restarted, all four leases that had a write to save ended, and lost it.

**Cause.** Addresses were checked only when they were dialled. The transport's `invalid` then stopped the call from going on to the next server, and a save takes `invalid` for its leader's verdict.

**Fix.** A list of servers is refused at once if an address has no scheme. That cannot cover every unusable address, since nodes also learn them from each other. So a node's transport calls any connection that it cannot make `unavailable`. A client still hears `invalid`, since its user can correct the address.

The same mistake was one layer up. A save also gave up when its leader answered `corrupt` or `internal`, which speak of the leader's own log and caches. It now waits for a repair or for the next leader.

**What was rejected.** Repeating `invalid` and `not_found` from the leader too would hang `fsync` for ever on a save that can never be accepted.

**Tests.** `an_address_that_a_node_cannot_use_is_no_answer_to_its_call` in `crates/common/net/tests/peers.rs`, `a_save_outlasts_damage_that_its_leader_meets` in `crates/hosting/host/tests/host/endings.rs`, and `test_a_host_refuses_a_server_address_with_no_scheme` in `scenarios/nodes/test_node_settings.py`.

**Cost.** A host that runs with such an address is refused its upgrade until the address is corrected.
