# Segments, and checkpoints that cost what changed

## The problem

A record's edits, of up to 64 KiB, were values in the shard's map. A leaf then held few sessions, each
save rewrote its neighbours' bytes, and a scan for small rows read all of them. Each checkpoint also
read every branch of the map and listed every pack.

## Options

| option | verdict |
|---|---|
| The ledger moves edits into each family's own packs | Not built. One PUT for each active family at each checkpoint, and an upload and a commit to go with it. |
| Keep them in the map, under keys in order of time | Not built. It needs no new cleaning, but a cold read goes down the tree twice, and the branches grow with the file bytes. |
| The log stores any large value beside the map | **Chosen.** The ledger does not know, and merges' answers and pins gain too. |

An index in the map names each value by its place in its segment. Counting live bytes for each segment
would be smaller, but a wrong count deletes live data, while an index entry can be set or removed twice.

The collector needs only the chunks that edits name, so a large record has a small row that lists them.

## Cleaning

I meant to keep each pack's live bytes up to date by comparing checkpoints. It was simpler to keep the
full walk and do it rarely: it reads about a hundredth of the shard, and now waits until an eighth of the
stored bytes may have died. A new leader starts at a random point of that wait.

`stored_bytes_level_off_under_churn` then failed at 1.54 times the rows' bytes, against a limit of 1.5,
because references and the index add a seventh to values of 1,000 bytes. Packs are now emptied below 75%
live, where it was 60%.

Sessions' rows were not moved to a range of their own. That would let one read warm thousands of
sessions whatever their histories, but needs a migration, and the failover met its goal without it.

## Measured

One session saves 40 KB 20,000 times, is paused and is collected, on a server with a cache of 64 MiB.
The server's peak is 260 MiB.
