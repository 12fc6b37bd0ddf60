# Upgrading the format under running nodes

## The problem

An old server refuses a newer roster when it starts. One that is already running does not stop: it
goes on leading its shards, and old hosts go on appending to whoever answers.

## Servers

The first new server swaps in a roster of version 2 with itself as the only member, and so takes every
shard by the ordinary takeover. There is no other migration, and no marker of progress: a shard is
migrated once it has a fence of version 2. Heads and slots kept their bodies and changed only their
version byte. An old server that replays such a fence stops with "upgrade forklog" before it writes.

Keeping the old members and waiting for them to leave would have spread the load better. But they
cannot read the roster any more, so they never leave.

## Calls

| where the version goes | verdict |
|---|---|
| a header | An old node ignores it, and acts on a body that it may misread. |
| a handshake on each connection | The same, unless the handshake is a call of its own, at a round trip for each connection. |
| the path, `/v2/NAME` | **Chosen.** Every release refuses a path that it does not serve. |

The kind of the refusal matters more than I expected. An old node's "no such call" is `invalid`, which
would end a new host's mounts for good while one old server was still on its list. So the caller turns
it into `unavailable`. In the other direction an old host gets `invalid`, since it would retry
`unavailable` for ever while its programs hang in `fsync`. An old server gets `unavailable`, because it
passes the answer on to a client that has other servers to try.

## What was tried with the released binary

One of two old servers was restarted as a new one, under an old host with a mount.

- The other old server answered `unavailable` from then on, and refused to start again.
- The old host's `fsync` failed with `EIO`, and its log named the versions. What it had saved was there.
- The old command line resumed, ran, paused, forked, merged, imported, listed, read and collected.
- Its `export` fails with "upgrade forklog" on files that were written since, because it decodes
  inodes itself. Appending the new fields to an inode of version 1 would not help: its decoder refuses
  trailing bytes.

`crates/cli/tests/old_stores/migration.rs` kills the migration after each of its writes, and holds a
store of that release to the answers that the release itself gave.

## Version 3 of the calls between nodes

Raising the version of every call, as version 2 did, leaves an old host with no way to save once the
servers are new. The calls that it needs to save and leave had not changed, so they keep the path of
version 2, and a test holds their bytes. An old host is refused only new mounts.

A server that met a newer format used to answer `invalid`, which no client retries, although the next
server could have answered. It is `unavailable` now, except at start-up, where nobody could try another.
