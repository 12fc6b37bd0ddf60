# Inode numbers that programs can hold

## The problem

Version 1 gave an inode one 64-bit number: 10 bits of shard, 30 of upload and 24 of counter. Siblings never collided, so a merge could tell a rename from a new file by number alone. It failed in three ways.

- **JavaScript rounds above 2^53.** In any shard but 0, neighbouring files got one `ino`. npm's tar takes equal numbers for hard links, and packed files with each other's contents.
- **32-bit programs** without large-file support got `EOVERFLOW` from `stat` and `readdir`.
- **It ran out.** A shard had 2^30 uploads, which is 93 days of the 133 sessions a second that a whole cluster is sized for, and a lease had 2^24 inodes.

## Options

None but the chosen one was built. The others fail on arithmetic or on reading the merge.

| option | why not |
|---|---|
| Repack the three fields into 53 bits | With 10 for the shard, 43 remain. Thirty years at 133 a second take 37 of them, which leaves 64 inodes for a lease. |
| Hand out ranges from a 43-bit counter in the shard | It does not run out, but creating a file can then wait for a server, and no number outside shard 0 fits in 32 bits. |
| Hash the 64 bits down in the mount | Four billion values give a tree of 100,000 files a better than even chance of a collision, and a collision is the very fault. |
| A table of small numbers in each mount | The numbers would change at every resume, and git would reread the whole tree. |
| One small number, counted by each tree, and renumbered by a merge | After a renumbering, the source and the target know one file by two numbers. A second merge then needs an origin field and an index by origin to find renames and links, which is the next option with its parts swapped. |
| **Two values: an id for merges and a number for programs** | Chosen. |

The two needs were never the same. An id must differ between trees that have not met, and nobody sees it. A number must be small, but only has to differ within one tree. Once they are apart, the number is a counter stored in the tree, and the merge's logic does not change at all: its last step gives the target's next numbers to the inodes that are new to it.

## Ids are hashed, and checked

The id could have kept its three fields, but then it would still run out. A writer's ids now start at a 63-bit hash of its upload and count up, so they depend on the width of no other number, and one lease's inodes still lie together in the map.

Two leases that each make a million inodes overlap with a chance of about 2^-42. Nothing rests on that chance:

- A writer looks each new id up in its own tree, and passes over one that is there.
- A merge already coped with one id for two files, since every import counts from 2 and sessions of different bases can be merged. It gives one of them a new id.

## Version 1

Its inodes have no number, so one is computed from the id, in the same way at every position. Nothing is rewritten. Imports use the same rule: their ids are small and show as they are, so the refresh of git's index needed no change. Counting starts at 2^30 to stay clear of them with no search.

Sixty-four bits do not fit in 53, so the mapping of large ids cannot be one-to-one. It adds the shard onto the top 10 bits of a 28-bit upload. Two files can share a number only if their uploads are an exact multiple of 2^18 apart, in different shards that a version 1 merge has joined. A first sketch used exclusive-or and kept the result as it was, which could land on an import's small numbers; the mapped ones now have a range of their own.

The mapping keeps the low 32 bits, which are all that git's index records. Six sessions that 0.1.0 wrote in four shards were opened by this code. In each, `git diff-files` listed nothing, and Node saw 40 distinct numbers for 40 files.

These inodes still overflow a 32-bit program. Renumbering them at a resume would fix that, but a fork would then differ from its parent.

## What went wrong

The counter was first stored by every creation. A test showed that an `O_TMPFILE` then caused a save, although nothing had changed. The lease now remembers its last number, and the counter is stored only when an inode gets a name.
