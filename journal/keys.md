# Keys

A caller that times out cannot tell whether its fork happened. The key, a hash of the request as typed and the outcome are one row, written in the same commit as the change and kept beside the session that the key belongs to. It is read before anything else, even before the holder is asked to save, so a repeat does not depend on a host that has since died.

A fork's outcome is a position and a first number, since children are numbered in order. It is as small for 10,000 children as for one. The same order makes `delete` repeatable with no tombstone: a number below the counter once existed.

`held` is not remembered, so `resume --wait` can resend one key. The price, which the simulation showed: a copy of the call that was stuck in a frozen server can still apply after another copy was told `held`. It applies once, and the key then gives that outcome.

The simulation also showed that a `spawn` whose answer was lost, and one of whose leases then ended, left its caller with `fenced` and no ids. The error now names the children.

## Where `create` and `import` keep theirs

The first idea was to send both to a shard by the key's hash. A `create` goes that way, but an import does not: all bases are in shard 0. A name and its base then change in one commit, where otherwise they would need a reservation across shards, and a base's pins on earlier bases are all local. Shard 0 gets one small commit for each `create` (about 133 a second with 40,000 live sessions), and packs do not pass through it.

Adding shards must not move a key. The first version had the key's home commit a pointer to a shard drawn at random, and a message to remove the pointer when the session was deleted: a second kind of outcome, an extra commit, and a leak if that message was lost. The version kept has no rows. Shard `n` takes one new key in `n + 1` from the shards before it, by a hash of both, so a call passes every shard that could have answered it earlier. It costs each `create` a read of the roster.
