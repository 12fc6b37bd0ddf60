# Saving a rewritten file in one commit

## The problem

Once round trips were cheap, saves were the largest cost in an agent's episode: 0.9 to 1.1 s of the
1.7 s that it lost to ext4, where the goal allowed 1.2 s in all. Twelve of its 21 steps change
something, and each wrote more than the 48 KiB that can ride in a record. So each paid for a round
of PUTs and then a commit, about 75 ms.

Little of that data was new. `sed -i` rewrites a whole file to add a line, `ar` a whole library to
replace a member, and `git status` a whole index to refresh 20 entries. Content-defined chunks do
not help: at 64 KiB, 20 scattered changes touch nearly every chunk of a 1 MB index.

## Options

| option | verdict |
|---|---|
| Records of 1 MiB | Not built. Every session of a shard waits for that slot, and the bytes would stay in the shard's map for as long as the position does. |
| Commit beside the PUTs, and have readers settle a record whose packs may be missing | Not built. A takeover would have to fence each pack's name with a tombstone that can never be collected, or a paused host's late PUT would acknowledge a dropped record. |
| Upload whenever the writer idles | Not built. A step's last write is milliseconds before its sync. |
| **Point into the file that is being replaced** | Built. |

An extent could already name part of a chunk, since a partial overwrite needs that. So the stored
format, the collector and readers are unchanged. A save finds the saved file with the same inode or
name, matches 64-byte blocks against it, and keeps the result only if the whole save then fits in a
record. Matches compare bytes, not hashes.

Three things bound the harm:

- The old file must be readable in 10 ms, which means from the host's caches.
- All of a new inode's extents go in the record. So a file that has been split into some 600 no longer
  fits, and that save stores it afresh. No second mechanism is needed against fragments.
- A save for a fork skips all this, since it has to fold the tail anyway.

## Measured

One episode of `bench tools`, three runs each, with the `s3` profile:

| | before | after |
|---|---|---|
| time in syncs, on a quiet machine | 0.88–1.07 s | 0.63–0.73 s |
| PUTs | 30–31 | 19–20 |
| bytes written to the store | 1.99 MB | 1.17 MB |

The three commit steps still take two rounds: git's new objects are compressed, and come to more
than 48 KiB.

The price: records are larger, and tails are folded more often. A save of under 3 MiB no longer
starts its upload while an earlier save is still on its way. A comparison that comes to nothing
costs up to the 10 ms, and the time to index the old files.
