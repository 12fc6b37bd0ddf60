# A cluster on one machine

## The problem

Every test and benchmark starts a cluster of real processes, kills and restarts its nodes, and runs
beside dozens of others. Three things go wrong in such tools: two clusters race for a port, a
recorded pid outlives its process, and a failed test leaves mounts behind.

## Addresses

A node must come back on its old address, because its peers and `FORKLOG_URL` know it.

| option | why not |
|---|---|
| bind port 0, close it, and pass the number on | any outgoing connection can be given that port, before the node starts or while it is down |
| let the node bind port 0 and report it | the address changes at each restart |
| keep the listening socket open in a supervisor | a killed node would accept connections and hang, as a frozen one does |
| reserve ports with lock files | the locks need a live holder, and a directory shared by all users |

We give each cluster a random address in 127.0.0.0/8, all of which is loopback on Linux, and use
ports below the ephemeral range. Two clusters collide once in 16 million pairs. None of the others
was built. The cost is that `no_proxy=127.0.0.1` does not cover the address, so clients must not use
a proxy for loopback.

## Processes

A node is recorded as (boot id, pid, start time). To signal it we open a pidfd first and compare the
record second, so the signal cannot reach a later owner of the pid. The pidfd also says when the
last thread has gone. `/proc` shows a process as a zombie as soon as its first thread has, while
the others may still hold its port.

Nodes start with every inherited descriptor closed. Otherwise `flock LOCK forklog cluster up` would
hold the lock for the life of the cluster.

A node runs with `--json` and its stdout in a file, so one that refuses to start leaves its error,
with its kind, for `cluster up` to repeat. Parsing logs would have lost the exit code.

## Mounts

A sandbox user cannot pass through root's home or a `mktemp -d`, which is where cluster directories
usually are. Loosening those directories is not ours to do, so in that case mounts go under `/run`.

Lease ids are counters, so two clusters both have an `l-0-2-1-1`. `forklog sync` in one cluster's
mount, with `FORKLOG_CLUSTER` naming the other, would have synced the wrong session and reported
success. We saw this on noticing that the output snapshots needed no filter for ids. A path is now
checked against the cluster's own mount directory.

## Cleaning up after tests

`Drop` does not run when a test is killed. Each test starts a small shell that waits for its input to
close and then runs `cluster down --purge`. The normal path uses the same shell, so it is exercised
by every test. After ten minutes it cleans up regardless, which turns a hang in a mount into a failure.

## Bugs that the tests found

| bug | found by |
|---|---|
| `cluster up` took the stand-in for ready once its port accepted connections, but it binds before it writes its keys. It passed on a quiet machine, and failed two times in three at a load of 70 | the end-to-end tests and `bench storm`, at the same moment |
| `token --rotate-key` gave each node the new public key and a token of it together. Nodes reload at different moments, so for up to a second a server showed hosts a token that they refused, and a resume was `denied`. Keys now go out a round before tokens | `a_url_and_a_token_stand_for_the_directory_until_the_key_is_retired`, on its second run |
| Nodes and `run` caught SIGHUP even under `nohup`, so closing a terminal would have stopped them | rereading the signal code |
| A second host started on another port with the same `--mount-dir` unmounted the first one's live sessions, taking them for dead. A host now locks the directory | trying it from a shell |
| After `add-shards`, no new session ever landed on a new shard | `servers_and_shards_are_added_and_removed_under_load` |

One wrong guess was in a test. It wrote to a fresh mount during an outage of the store and expected
the write to return, as if writes were purely local. Creating a file first reads its directory, so
the call waited, as it should. The test now covers both a warm and a cold mount.
