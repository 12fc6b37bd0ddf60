# A server with a mistyped prefix ended healthy leases

**Found by** the independent test of operators' tools.

**How it showed.** One of two servers came back with a typing error in its prefix. It made a new cluster there, revoked the leases that hosts reported as unknown, and told clients `not_found`.

**Cause.** An empty prefix is a new cluster, and neither hosts nor clients could tell it from their own.

**Fix.** The proof in [host-left-on-old-bucket](host-left-on-old-bucket.md) keeps it from hearing or calling any host. Clients have no store, and a failed proof does not say which side is wrong. What breaks the tie is that the host has passed with another server, while this server hears no host at all. It then refuses the API as `unavailable` and is not ready, so clients go on to their next URL. Hosts call each of their `--servers` that is no member every 2 s, or a server that had been dropped would never be told.

**What was rejected.** Making a new cluster only with a flag such as `--init` would close the case wholly, but would break every documented way to start one. Letting any stranger silence a server would let a drill, or one mistyped host, take a sound cluster down.

**What that left.** Until a host has called it, which takes up to 2 s, such a server answers clients for its empty cluster. It goes on doing so if no running host names it in `--servers`. No lease ends in either case.

**Test.** `test_a_server_on_the_wrong_prefix_ends_no_lease_and_misleads_no_client` in `scenarios/stores/test_other_stores.py`.

**Cost.** One small call every 2 s from each host to each seed that is no member, such as a load balancer's address.

**What failed.** A server that answers no client, and is not ready, until it has heard a host was built. `cluster up` then never finished, since it waits for servers before it starts hosts, and such a rule also forbids importing into a cluster that has no host yet. It was dropped. No rule within the server can do better: on an empty prefix it has the same flags, files and calls as the first server of a new cluster, which must answer.

**The fix in 0.6.** That argument shows that the difference must come from outside, so the option that was first rejected was built. Only `forklog init` makes a cluster, and a server on an empty prefix exits with `invalid` and writes nothing. It is a command and no flag of the server's, because a flag would stay in the configuration and protect nothing. For the same reason `cluster up` runs it only for a new directory, and the job for Kubernetes is in a file of its own. Existing clusters need no step. A new one checks its store once more. The test is `test_a_server_on_a_wrong_prefix_denies_no_session` in `scenarios/stores/test_unseen_mistakes.py`.

**What is left.** A prefix that holds another real cluster, or a copy, is no mistake that a server can see: it is also how a backup is restored. Recording the authority's keys in the roster was considered and not built. It would not tell a copy apart, it would have to follow each rotation of the keys, and a local cluster that is reopened from a new directory has new keys. The first fix still covers that case, so it stays. A copy was [later told apart by its address](server-on-a-copy-confirms-imports.md).
