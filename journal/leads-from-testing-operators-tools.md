# Leads from the test of operators' tools

The independent tests of 0.6 left these untried. This is how each ended.

| lead | outcome |
|---|---|
| The live store is adopted with a copy of its log | [A loss, fixed](bugs/adopted-drill-takes-a-live-bucket.md) |
| Such a drill advises deleting `cluster/ends/`, which lies in the live bucket | That pair is no longer adopted, so no server of it starts to say so |
| A closed shard makes every pod unready | [Fixed](bugs/closed-shard-makes-every-server-unready.md) |
| A pod is killed while it saves | [Fixed](bugs/pod-is-killed-while-it-saves.md) |
| A reload takes too long a zone | [Fixed](bugs/host-takes-a-zone-that-servers-refuse.md) |
| Retention deletes a restored backup | [A loss, fixed](bugs/retention-deletes-restored-backup.md) |
| Other callers of `ListBases` miss cached steps | There are two others. One is the user's listing, which leaves them out on purpose, and one only asks whether the cluster answers |
| Two new servers migrate a store at once, or one with leases still held | No fault. Two clusters of 0.5 and one of 0.6 were killed with a lease held, and started with two new servers. Each session resumed with its synced file, and `check` passed |
| While an authority is replaced, a host that is being withdrawn is shown the new `host-token` | True by reading: a server shows it to any host whose certificate it trusts, and it must trust the old ones until every host has a new one. [The manual](../docs/deploying.md#replacing-credentials) now has that machine cut off first |
| The Debian package and the container file were not built | They were not built this time either |
