# Keys

A caller that times out cannot tell whether its fork happened. The key, a hash of the request as typed and the outcome are one row, written in the same commit as the change and kept beside the session that the key belongs to. It is read before anything else, even before the holder is asked to save, so a repeat does not depend on a host that has since died.

A fork's outcome is a position and a first number, since children are numbered in order. It is as small for 10,000 children as for one. The same order makes `delete` repeatable with no tombstone: a number below the counter once existed.

The simulation showed that a `spawn` whose answer was lost, and one of whose leases then ended, left its caller with `fenced` and no ids. The error now names the children.

## A refusal that stays true

`held` is not remembered under the key, so that `resume --wait` can resend it. But a client hedges, and a copy that was stuck in a frozen server could then apply after another copy was told `held`. For `delete` that loses a session whose owner was told that nothing had changed.

| option | verdict |
|---|---|
| remember `held` under the key | The key could never succeed, and `delete` has none. |
| report `unavailable` if any copy went unanswered | True, but with one server frozen, or during a failover, a caller could not get a definite answer at all. |
| read first, and make the call conditional on the epoch | A round trip more on every resume, and a lapsed lease that revives still slips through. |
| remember it under the client's [series of copies](fencing-hosts.md#when-the-chosen-host-is-dead) (chosen) | One row lookup on each call. A row and a commit only when a copy other than the first is refused. |

A client that has sent a second copy ignores a refusal of its first. A server that forwards one request to two leaders in turn counts as such a client. The row goes with its session. That of a refused `delete` of a base has no session, and stays.

The simulation used to excuse a session that vanished after a refused delete, and a merge that applied after `held`. It no longer does.

`create` and `import` have no series. They are never `held`, and a late copy of one that was refused can only add a session or a base.

## Where `create` and `import` keep theirs

The first idea was to send both to a shard by the key's hash. A `create` goes that way, but an import does not: all bases are in shard 0. A name and its base then change in one commit, where otherwise they would need a reservation across shards, and a base's pins on earlier bases are all local. Shard 0 gets one small commit for each `create` (about 133 a second with 40,000 live sessions), and packs do not pass through it.

Adding shards must not move a key. The first version had the key's home commit a pointer to a shard drawn at random, and a message to remove the pointer when the session was deleted: a second kind of outcome, an extra commit, and a leak if that message was lost. The version kept has no rows. Shard `n` takes one new key in `n + 1` from the shards before it, by a hash of both, so a call passes every shard that could have answered it earlier. It costs each `create` a read of the roster.
