# Dating merged files by what git knows

Outdated by [merge-without-guessing](merge-without-guessing.md), but for "The index" and the cache of
parsed indexes.

## The problem

[merge-times](merge-times.md) knew outputs by name or magic number, and left two stale builds: a
header that the source generated while the target edited its input, and a prebuilt tool that the
source replaced. It also stamped git's index, which hid an edit that the target had made within the
second that the index recorded.

## Options

The index says which files are certainly inputs. The question is the date of an untracked file.

| date | it is an output, and the target edited its input | it is an input, and the target had built | cost |
|---|---|---|---|
| the stamp | stale | right | |
| the year 2000 | right | stale: an edited `.config`, or a new file under `$(wildcard)` | |
| just before the stamp, with the target's edits dated just after it | right | right | reads all of the target's changes, and rebuilds from them |

The third is the only one that is right for both, and the first entry had dismissed it because it
could not tell the target's edits from the target's outputs. With the index and the ignore rules it can.

Its cost is real. Agents add untracked files all the time, and each of 16 merges into one target would
date again all that the earlier ones brought. So it runs only on a sign of a build: a file that is
ignored, compiled, or the target of a rule in a makefile. The makefile also tells where there is no
repository. A new ignored file is simply dated 2000, so a `node_modules` costs nothing more.

An output can be stale in the source itself, after the source pulled a newer input and did not build.
That input is then the same on both sides, and is no edit of the target's. It differs in time, though,
so it has a row, and is dated again with the edits.

## The index

Git rereads a file only if its stat data differs, or if it is as new as the index. Keeping the source's
time for the index is not enough, since the source rewrote it later and saw nothing wrong. The
ancestor's time fails on a second merge, whose ancestor is newer than the target's edit. The year 2000
is right, but makes git read the whole tree. So the index is dated at the target's earliest edit.

## The cost of asking

The first version parsed both sides' indexes in every plan. On Linux that took a merge of 100 files
from about 50 ms to 170 ms. A server now keeps parsed indexes by their extents, and a project that has
a `.gitignore` has only its top makefile read.

## What is left

`docs/merging.md` lists four cases. Each needs an untracked input that looks like an output, or the
reverse.
