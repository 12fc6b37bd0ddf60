# A stopping host dropped its unsaved writes after 30 s with no server

**Found by** the manual, which admitted it, and shown by the independent test of operators' tools.

**How it showed.** A host got SIGTERM while its server was down. After `--timeout` it dropped its unsaved writes and exited, although the server was back soon after.

**Cause.** The host set a deadline of its own, where only whoever stops it knows how long it may take.

**Fix.** It saves for as long as that takes. `--timeout` now bounds only the release of a lease whose writes are all saved, so a host with nothing to lose still stops without a server. After `--timeout`, a further signal makes it give up. An earlier one does not, since some supervisors send each signal twice. The systemd unit waits 15 minutes, where it waited one.

**What is left.** Whoever kills the host in the end loses its unsaved writes, as in a crash. In an outage, saves, cold reads and commands with no time limit still wait without bound, since any other answer would be wrong.

**Tests.** `shutdown_outlasts_an_outage_only_for_writes_that_are_unsaved` in `crates/hosting/host/tests/host/leases.rs`, and `test_a_stopping_host_saves_once_a_server_is_back` in `scenarios/nodes/test_node_settings.py`.

**Cost.** A machine with unsaved writes and no server takes up to 15 minutes to shut down.
