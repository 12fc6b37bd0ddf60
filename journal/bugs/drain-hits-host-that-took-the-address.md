# `drain` of a dead host drained another

**Found by** a later independent test of operators' tools.

**How it showed.** A host was killed and another was started at its address. `cluster drain OLD --pause` paused the new host's sessions.

**Cause.** The server looked up the address, and the call to the host carried no name.

**Fix.** The call names its host, and any other answers `unavailable`. A host of an earlier release is first asked for its name.

**Test.** `test_a_drain_reaches_only_the_named_host` in `scenarios/nodes/test_mistaken_identities.py`.

**Cost.** A new call between nodes, `mount/set-draining`. The old one is still served.
