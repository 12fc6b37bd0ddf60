# A closed Python client's mounts stay held

**Found by** a comparison of the promises with the manual.

**How it showed.** A session that was resumed with no `ttl` still had its holder 10 s after the client was closed.

**Cause.** `close` only stops the renewals, and such a lease needs none.

**What is left.** It is open, and no fix was tried. The last release says of `close` that workspaces stay mounted, so a program may mount a session, close its client and hand the lease on. Pausing there would end that program's mounts.

**Test.** `scenarios/test_closed_clients.py` has the expected failure.
