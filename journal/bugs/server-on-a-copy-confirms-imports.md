# A server on a copy of the bucket confirmed imports

**Found by** the independent test of known issues. The manual had called it a limit.

**How it showed.** One of two servers came back on an old copy of the bucket, and no host named it. It confirmed 75 of 75 imports that the cluster never had, and served an old file for the whole 25 s. Where a host did name it, 4 imports were lost before that host's first call.

**Cause.** A server served any prefix that had a roster. Only a cluster with `--log-store` recorded addresses, and only their endpoints.

**Fix.** `init` records the endpoint, bucket and prefix in `cluster/addresses`, before it writes the roster, so that a killed `init` can be repeated. A server reads the record before it changes anything. At another address it needs a running member's proof, which adds the address, or `init --adopt`, which replaces them all. A plain `init` that finds a cluster records nothing, so a script that always runs it adopts no copy.

A store of 0.6 or earlier has no record, and is refused in the same way. Recording the first address that opens it would have accepted every older copy. `cluster up` adopts its stand-in, which lies in its directory. It also adopts the `--store` of a directory from an earlier release, since that setting can never change, and a copy of such a directory is refused already.

**What is left.** After a move, the old prefix is still the original at its own address, and nothing that is done to the copy can reach it. The steps for a move therefore delete its record. An adopted copy is a cluster of its own, so only [hosts can expose](server-on-wrong-prefix-ends-leases.md) a server that is given it by mistake. Two stores behind one URL, such as a name that resolves differently on two machines, have one address.

**Tests.** The first four in `scenarios/stores/test_adoption.py`.

**Cost.** One more read at a server's start. An upgrade from 0.6 or earlier, a move, a restore to another address and a drill each need `init --adopt` once. So does a new endpoint for the same bucket, if no server runs. Keys that are limited by prefix must allow `cluster/addresses`.
