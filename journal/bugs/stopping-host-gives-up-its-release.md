# A stopping host gave up its release

**Found by** the third independent test of the core. It is open.

**How it showed.** A host with a synced mount got SIGTERM while the only server was down for 40 s. The lease ended as `host_lost`, and the bare session was `held` for writes that it had not lost.

**Cause.** `--timeout` bounds the wait for a release, [so that a host with nothing to lose can stop without a server](known-kb39-stopping-host-gives-up.md).

**What was tried.** Waiting for the release as for a save takes one line. `shutdown_outlasts_an_outage_only_for_writes_that_are_unsaved` then fails: whoever stops the servers first would wait 15 minutes for every host with a mount. That seemed worse than a false `held`, which one resume clears.

**What might work.** The host could leave the release in the store, beside its signs of life, where a leader lists before each lapse. Every call that ends a lapsed lease would have to honour it, also after the host has restarted. That was not built.

**Test.** The expected failure `test_a_stopping_host_releases_once_a_server_is_back` in `scenarios/nodes/test_node_settings.py`.
