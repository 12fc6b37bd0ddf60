# Merges in a row

The series that this describes was later removed, because of [its hole](bugs/known-kb16-fork-from-mid-series.md).

## The problem

Sixteen winners of 100 files each took 180 to 320 ms a merge on Linux's tree, and 3 s for the last of
sixteen at once. One file in five is untracked, so each merge dated all that the earlier ones had brought
([merge-without-guessing](merge-without-guessing.md) has the trace). Those edits outgrew a record, so each
stored a root. Each plan had also read all of the target's changes, so none could follow a racing merge.

The roofline is one PUT, 30 to 34 ms at the median. At once it is the planning, spread over the work
threads, and then one and a half PUTs, since a record mostly finds a slot on its way.

## Options

| | right | cost |
|---|---|---|
| give the next merge the same stamp | no: one winner's tracked `gen.h` ties with a later one's `gen.in` | none |
| a record that gives one time to a list of inodes | yes | a new format, and every plan still reads all the changes |
| **a later stamp, with the lower ranks just before the first merge's** | yes, but see below | 200 bytes of memory for each target |

The leader keeps that *series* in memory, by the target's head and epoch. Losing it costs one merge that
dates everything again. A series that has dated all changes since some ancestors spares later merges
against those ancestors the look as well.

## The hole

A later winner's untracked output is dated before an input that an earlier winner brought. Fork the
target between those two merges, and merge it back afterwards. The input is now as in the ancestor and
stays, while the output is new and moves past it. `make` then keeps the stale output.

This was found on paper and then shown by a test. A fork, or a use as a source, now ends the series. A
fork of such a position by its number, after the series has gone on, is a stated limit. Closing that
needs a stored mark on each such file and a diff against the base, whose cost follows the whole history.

## What each change gained

`forklog bench merge --profile s3 --base LINUX` on 8 cores with nothing else running. Each cell is the
range over the runs, in ms. A run's sixteen PUTs move its median by 10 ms.

| | runs | in turn, p50 | at once, p50 | at once, worst |
|---|---|---|---|---|
| 3345043 | 3 | 181–323 | 751–843 | 2,955–3,654 |
| three ranks, with directories | 1 | 395 | 922 | 4,439 |
| a series | 4 | 69–84 | 136–358 | 225–431 |
| reading less | 4 | 53–69 | 177–220 | 213–301 |
| an outdated plan gives up its turn | 6 | 56–70 | 137–145 | 162–250 |

On the generated tree of 4,000 files, in three runs each, in turn went from 100–143 to 47–53 ms, and at
once from 353–409 (worst 1,115) to 88–133 (worst 145).

- **Reading less** took a plan from about 21 to about 16 ms. Most rows are directories on the way to a
  change, and need no ancestor and no status. Each side's tail had been opened twice. The same step has a
  faster descent of the tree in it, and the two were not timed apart. A turn went from 3.7 to 2.7 ms.
- **Giving up the turn.** The benchmark's winners now and then overwrite a `.gitignore`, which outdates
  the plans that read it. Four such plans held the queue for 180 ms in one trace.

## What falls short, and wrong guesses

In turn misses its goal of 60 ms on Linux's tree in four runs of six. A trace of one merge shows 16 ms of planning,
3 of staging and the PUT. The profile of planning is flat: the diff is a fifth, loading both versions a
fifth, and git's statuses a seventh. One merge in three also waits 40 to 65 ms for a read, which we take
to be an ignore file that the server has not seen. A server's first merge on a base takes 250 to 370 ms.

The guess was that sixteen at once would need their plans computed in one chain. They did not: turns are
short, and the records share two or three slots as they are. The time goes to sixteen plans on four
threads, about 55 ms.

Winners that commit bring git's index. They date nothing again, but each still reads the target's changes
and plans in its turn. That case has not been timed.
