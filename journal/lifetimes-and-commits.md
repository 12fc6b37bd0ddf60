# Mounts that expire, bases made of sessions, and `du`

## Who keeps a mount's time

A crashed trainer left its mounts for ever, since hosts, not clients, keep leases live.

| option | verdict |
|---|---|
| A deadline in the lease's row | Every renewal is a commit, and the deadline is a clock in stored state. After an outage, every mount would expire at once. |
| The host keeps the time | Renewals need a second hop, and a host that is cut off from the servers would pause the mounts of a living trainer. |
| The length in a row, and the last renewal in the leader's memory | **Chosen.** A renewal is a read. A new leader grants a full term. |

A new leader needs no index of such leases: it already looks up each lease that a heartbeat lists, and
starts the term then. A dead host's lease is never found, and needs no pause, since it has lapsed.

Expiry is final within a term. Letting a late renewal cancel it would answer yes while the pause is
already on its way to the host. A leader also proves that it leads before it pauses, because its
successor may have been taking the renewals.

## `commit`

A base's root may lie in any pack, so a commit is a merge's pin with a base row on top, and collection
needed no new rule. It did break an old assumption. Narrowing an import's pin marked only shard 0,
"since every base is there", and would have dropped the wide pin on a committed base whose data lies in
another shard. Such a pin now stays wide. Pinning byte ranges across shards would free more, and was not
built: a committed base shares nearly all of its first base anyway.

## `du`

What deleting a group would free is the useful figure, and takes a mark of every tree for each group.
Counting by family takes only a listing, but cannot split a search tree by label. So a session claims
the uploads that its records are the first to name, which costs a scan of rows and no tree.

## Deleting by label

A call that did it all in the server was designed first. Clients hedge slow calls, so two copies would
each delete a part, and the answer would list only one's. The client lists and deletes instead.
