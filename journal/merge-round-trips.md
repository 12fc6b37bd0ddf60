# A merge in four round trips

## The problem

A merge of 100 changed files should take at most four store round trips. Done in the obvious order
it takes more: commit the upload that protects the inputs, read the source's root, its inner nodes
and its leaves, store a pack, and commit the record.

## What is built

| step | round trips |
|---|---|
| open the upload | none: it is staged but not sent, and goes in the record's slot. No pack is written until it is durable |
| read the trees | none if the server has the base; two for its first merge on that base, the root and then the leaves |
| read git's index and ignore files ([no executable is read any more](merge-without-guessing.md)) | one, if the server has not seen them |
| store a root | none while the target's tail has room for the edits, and otherwise two |
| commit | one, after what is left of any slot in flight |

- Servers read trees in blocks of about 1 MiB, through the hosts' cache with no peers and no guessing.
- A tail that is half full is folded after the merge has been answered. A target that is only merged
  into so stores a root twice as often, but no merge of up to 64 KiB of edits waits for one unless
  merges outrun the fold.
- Racing merges each plan once, side by side, which fills the caches. They then take turns, and plan
  again if the target has moved. A turn ends when the record is staged. With no turns, 16 merges could
  be computed 136 times.

## Where the slow merges came from

The first version staged the upload as any commit, and seemed to hide it behind the planning. But
planning takes 5 ms, so the record waited for that PUT and then for its own. Logging each plan's time
showed a second surprise: two in three took 30 ms or more. About 1% of Linux's files are executable
scripts, and each was read to see if it was a program. Racing merges made those reads in their turns.

`forklog bench merge --base LINUX` with seeds 41 to 43, before and after, alternately, on 24 cores at
a load of 26 to 33. A bare PUT took 25 to 32 ms at the median, and 65 to 128 ms at p99.

| ms | p50 before | p50 after | worst before | worst after |
|---|---|---|---|---|
| servers just started | 72–76 | 48–52 | 140–179 | 127–152 |
| one after another | 63–74 | 36–59 | 120–162 | 93–150 |
| 16 at once | 259–372 | 109–192 | 492–549 | 189–302 |

In one run each of 64 merges in a row through the command line, the median went from 81 to 49 ms,
the worst from 186 to 129 ms, and those over 120 ms from seven to one.

## What falls short

- **One or two merges in 16** still take over four median PUTs. A server's first merge on a base is
  three round trips in a row, one of them the slowest of seven reads. A second copy of the slot's PUT
  gains nothing ([log-on-the-store](log-on-the-store.md)).
- **Sixteen at once** take 6 to 12. Each turn is about 6 ms of one core, and they come after the
  slowest reads and before a commit. Keeping the source's half of a plan would shorten a turn, but
  was not built.
- **Between families** the source and each ancestor are first folded and pinned in their own shard.
  Three small merges with two ancestors each took 330 to 400 ms.

The benchmark used to hold only the merges in turn to the goal, and set the slowest of them against
the slowest PUT. It now holds the slowest of each case to four median PUTs.

## Reading by node or by block

`forklog bench merge --base LINUX` (78,599 files, profile `s3`), one run each, on an unoptimised
build and a machine with a load of 60 or more on 32 cores. A bare PUT took 30 and 33 ms.

| p50 / worst, ms | each node by itself | in blocks |
|---|---|---|
| servers just started | 166 / 307 | 112 / 227 |
| one after another | 98 / 179 | 110 / 155 |
| 16 at once | 1,527 / 2,292 | 694 / 1,291 |

The guess was that blocks would save two round trips on every merge. On warm servers they saved
nothing that these runs can show. They help cold servers and queues, so they stay. The first column
is the parent of the commit "Read trees on servers in blocks".

## Large merges

On the same tree and machine: deleting `Documentation` and `fs` merged in 0.9 s, and renaming
`drivers` (33,627 paths) in 4.5 s. Refusing a second rename of it, with every path listed, took 6.4 s.
The servers peaked at 445 and 570 MB, the import included. An agent decides how large a change is,
so a merge now refuses more than 500,000 paths, or a path of more than 8 KiB.

## A wrong answer that was the benchmark's

Its first run reported two files that git did not see as changed. The changes were drawn from the
same seed as the generated base, and those two had been given the very bytes that they had.
