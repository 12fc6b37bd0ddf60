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

## Adding a field to a row, from version 6 on

Postcard names no fields, so a row cannot simply grow. Until version 5 each new fact got a row of its own
kind, or a `Trailing` field, which is written as nothing when it is absent. Release 0.8 adds several facts
to rows that exist, and neither way would do.

| way | verdict |
|---|---|
| A new kind of row for each fact | One more read for each resume and one more write for each child of a fork, for a single bit. |
| `Trailing` | Two of them in a row cannot be told apart if the first is absent. The family's row had to store a time of 0 to keep a place. It also reads a damaged field as an absent one. |
| Read every row as if zeros followed it | It needs no mark on the field, but a row that is cut short would then decode. |
| A format with names or tags | Every row would grow, and each kind would need two decoders for good. |
| **An option at the end, which may be missing** | Chosen, as `stored::added`. It costs one byte for a default. Only the failure to read the option's first byte counts as an old row, and anything later is damage. |

The field must be the last of a whole row, since an old row is known by its end. The family's row already ended
in two `Trailing` fields, so it got a version of its own.

An added field needs a new version of the store although an old server could decode the row. It would pass
over the field, and so mount a sealed session openly.

Keys were the trap. A stored key holds a hash of its request's JSON, and `limits` is written with a `null` for
each limit that is not given. One more `null` would have turned the retry of every old `create --cpus` into
`key_reused`. Serde's `skip_serializing_if` mends that and breaks postcard, which carries the same type to hosts.
So `Limits` has a serializer of its own, which leaves the new field out only in JSON. The frozen store of 0.7.0
has such keys, and the test repeats them.
