# A restore drill deleted the live cluster's sessions

**Found by** the independent test of operators' tools.

**How it showed.** One server was started on a copy of a running cluster's bucket. `delete` through that server removed about half of the sessions of the original.

**Cause.** The copied roster names the live servers. The new server pinged them, joined them in its own roster, and forwarded the calls for their shards to them.

**Fix.** The proof in [host-left-on-old-bucket](host-left-on-old-bucket.md) covers every call between servers, and from servers to hosts. The drill's pings fail, so it replaces the members in its copy, and it cannot pause or revoke the leases that its copy names on live hosts.

That made another mistake worse. A drill on a copy of the main bucket had to name the live `--log-store`, and would now take every shard of the live log for itself. So a log in its own bucket records the main bucket's name in `log/owner`, and a server with another name does not start. A copy under the same bucket and prefix on another service is not caught, since servers may reach one store by different routes.

**Tests.** `test_a_server_on_a_copy_of_the_bucket_leaves_the_original_alone` in `scenarios/stores/test_other_stores.py`, and `a_copy_of_the_main_bucket_cannot_take_the_originals_log` in `crates/control/server/tests/damage.rs`.

**Cost.** That of the proof. Moving the main bucket of a cluster with `--log-store` now takes deleting `log/owner`.
