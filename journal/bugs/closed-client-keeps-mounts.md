# A closed Python client's mounts stay held (not a bug)

**Found by** a comparison of the promises with the manual.

**How it showed.** A session that was resumed with no `ttl` still had its holder 10 s after the client was closed.

**Cause.** `close` only stops the renewals, and such a lease needs none.

**What failed.** A `close` that pauses the client's mounts with no `ttl` broke a program that mounts a session, closes its client and hands the lease on: `enter` of the lease then exited 3, where it had worked. That program and one that forgot to pause make the same calls up to `close`, so no change to it can serve both.

**Why it stays.** The caller chooses with `ttl`, or with a `with` block on the workspace. Docker does the same. In the source of its Python package, 7.2.0, `DockerClient.close` calls `close` on a `requests.Session`, which only clears pools of connections and sends nothing to the daemon. That was read, and not run.

**Test.** `test_a_closed_clients_mount_stays_unless_it_has_a_ttl` in `scenarios/clients/test_closed_clients.py` asserts both halves.
