# A closed Python client's mounts stay held

**Found by** a comparison of the promises with the manual.

**How it showed.** A session that was resumed with no `ttl` still had its holder 10 s after the client was closed.

**Cause.** `close` only stops the renewals, and such a lease needs none.

**What is left.** It is open. The last release says of `close` that workspaces stay mounted, so a program may mount a session, close its client and hand the lease on.

**What failed.** A `close` that pauses the client's mounts with no `ttl` passed the test below. It broke such a program: `enter` of the lease then exited 3, where it had worked. The two make the same calls up to `close`, so no change to it can serve both.

**Test.** `scenarios/test_closed_clients.py` has the expected failure.
