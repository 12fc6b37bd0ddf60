# Locking one session

## The problem

Every transaction took its family's lock, and held it through any cold read. A search tree is one
family, so after a failover its sessions' reads went to the store one at a time: 400 sessions waited
up to 12 s to save.

## Options

| option | verdict |
|---|---|
| Keep the lock, and read rows into the cache first | Not built. Every save of the family still passes through one queue, and one eviction stalls it. |
| A shared family lock for saves, an exclusive one for the rest | Not built. A fork or a batch of the collector's stops every save, and forks are constant in a search. |
| Session locks, and a second lock for each row shared with the collector | Not built. Safety would rest on each handler taking the right locks. |
| Session locks, and every read checked again at staging | **Chosen.** |

A transaction keeps the values that it read. Staging compares them with the current ones under the
same mutex that applies the edits, so every transaction is serialisable whatever it locked, and locks
only keep conflicts rare. That mattered at once. Asking whether a pin is wanted reads two rows that a
merge changes together, and with session locks alone it could have answered "unwanted" for a pin in use.

The check must not read the store. A key that has changed is in a recent layer, unless a checkpoint
has folded that layer meanwhile. Failing whenever a checkpoint had passed was simplest, but gives
refusals with no cause. Instead each transaction holds the end of a list to which folded layers are
added, which keeps them in memory only for as long as someone might look.

Reading from a snapshot was rejected: holding one makes every write copy its path in the recent layer.
The price is that a transaction can see two rows from different moments before it fails. The one place
where that would look like damage is a recipe whose edits the collector has removed, so compaction
takes the session's lock.

Rows are not read before a session's lock, as was planned. Whoever waits for that lock needs the same
rows. They are read before the family's lock, which only forks and deletes take.

## Three rows that would have been hot

- The family's row changes with each fork, and a resume reads the base from it. That read is not
  checked, since the base never changes.
- A closed upload counted its mentions, so siblings that named a chunk of their parent's would have
  conflicted. A mention is now a blind write to a row of its own.
- A family had one row that said it might have garbage. Each change now adds one.

## Fairness

A family's share of a slot was tested when a transaction began. With a lock for each session, thousands
begin at once, so it is tested at the commit too, and waiters queue in order. A lone hot family may now
pass its share while the slot is under half full, since 5,000 saves of 4 KiB at 512 KiB a slot would
take 40 commits. Three quarters was tried first. It drained faster than the fairness test expects a
throttled family to, and every neighbour pays for those bytes, so it went back to a half.

## Measured

`forklog bench search --scale full`, whose figures are in [performance.md](../docs/performance.md). The
calls that miss their goal are those made while the shard is never idle. They wait for the PUT in
flight and then for their own, which no lock can change ([pipelined-slots](pipelined-slots.md)).
