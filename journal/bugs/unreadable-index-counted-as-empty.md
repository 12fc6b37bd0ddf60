# An unreadable index of leases counted as empty

**Found by** a tester, from the list of known bugs.

**How it showed.** One bit was flipped in the leaf that held a shard's index of leases. After a restart, a team with a limit of 2 and two leases on a frozen host got a third.

**Cause.** The new leader logged the error, and went on with no rows.

**Fix.** It then reads every session's own row, which names its holder. Our first try found those through the index of labels, which began in the same leaf. From any damaged session on, it counts by heartbeats, as for a shard that cannot be opened. Leaving the shard uncounted would give every team with a limit no lease at all until the store was mended.

**Test.** `leases_are_counted_although_their_index_is_damaged`.

**Cost.** Two scans of the shard's sessions in each term, only if the index is damaged.
