# A merge in four round trips

## The problem

A merge of 100 changed files should take at most four store round trips. Done in the obvious order
it takes more: commit the upload that protects the inputs, read the source's root, its inner nodes
and its leaves, store a pack, and commit the record.

## What is built

- The upload is staged and not waited for. The merge is computed while that commit is in flight. This
  is safe because the record comes later in the same log, and no pack is written until the upload is
  durable.
- The result rides in the record while the target's tail has room, so most merges store no pack.
- Servers read trees in blocks of about 1 MiB, through the hosts' cache with no peers and no guessing.
- Merges into one target take turns, and a turn ends when the record is staged. With only the check
  of position and epoch, 16 racing merges could be computed 136 times. That variant was not built.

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
