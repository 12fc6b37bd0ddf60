# A reload reset forwarded connections

**Found by** a tester of 0.8.

**How it showed.** A program read `ECONNRESET` in an upload through `forward`, and its exit of 1 was scored.

**Cause.** The host's own process carries each such connection, and its `exec` closed them.

**Fix.** An upgrade waits for a moment at which none is open, holds new ones back from then on, and is refused if no such moment comes. To hand them over would need the state of their TLS. To make the commands `interrupted` would cost scores in a routine upgrade.

**Test.** `test_an_upgrade_waits_for_forwarded_connections`.

**Cost.** A host with a connection that never ends has to be drained for an upgrade.
