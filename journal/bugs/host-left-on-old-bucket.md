# A host on another bucket confirmed saves that the cluster never had

**Found by** the independent test of operators' tools.

**How it showed.** A cluster was moved to a new prefix, and one host still named the old one. It was ready, `doctor` passed, and `fsync` and `pause` succeeded. Its packs were in the old prefix, so once the caches were gone the file was `corrupt`.

**Cause.** Nothing tied one node's store to another's. A server takes an append's references on trust.

**Fix.** One rule for every pair of nodes, in the HTTP layer (`crates/common/net/src/same_store.rs`). A node's calls carry a random number that names its process. A callee that does not know the number runs nothing, and answers with a challenge. The caller writes an empty object with a new random name, the callee must find it in its own store, and the call is sent again. The verdict belongs to the two processes, so an outage of the store does not undo it, and a restart or an upgrade at the same address cannot inherit it. A failure is `unavailable`, so nothing that waits to be saved is dropped. Both logs and `doctor` name the node. The header leaves the frozen calls' bytes alone. Older releases neither send it nor challenge, so they are served as before, and are not protected.

**What was rejected.**

- A cluster's id, or a server's run in the roster: a copy of the bucket has both.
- The server writes and the host reads. A host on a quickly updated replica would pass, and what matters is that the host's writes reach the servers.
- A proof for each connection. A proxy can keep a connection while the process behind it changes.
- Proofs between hosts. They would cost the square of a cell's size, and shared blocks are checked against their hashes.

**Tests.** `scenarios/stores/test_other_stores.py`.

**Cost.** A PUT, a GET, a DELETE and two more round trips for each pair of processes, which their first call waits for. A node that cannot reach the store cannot begin to work with one that it has not met, although it goes on with those that it has. Hosts' keys must be able to write, read and delete under `cluster/proofs/`.
