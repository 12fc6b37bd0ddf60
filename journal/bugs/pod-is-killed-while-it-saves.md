# A host's pod had only a minute to save

**Found by** reading, in the independent test of operators' tools.

**How it would show.** A pod is replaced during an outage of the store, or with a large backlog. After 60 s it is killed, and its unsaved writes are lost, as in any crash. No confirmed save is lost.

**Cause.** The manifest's time dated from when a host gave up after 30 s. It [now saves for as long as that takes](known-kb39-stopping-host-gives-up.md), and only the systemd unit had followed.

**Fix.** The pod has the unit's 15 minutes.

**Test.** `test_a_hosts_pod_has_as_long_to_save_as_its_unit` in `python/tests/test_kubernetes.py` holds the two together. Kubernetes itself was not run.

**Cost.** In an outage, a rollout waits that long for each host.
