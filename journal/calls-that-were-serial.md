# Calls that were serial for no reason

## The problem

On a cluster with 17 bases and 14,000 sessions, `forklog check` had not ended after five minutes, with the
servers nearly idle, and it showed nothing meanwhile. The whole cluster made 25 `commit`s a second. We did not
know what else was like that, so `scripts/time-calls.py` now times every call once.

## Every call, once

Seconds through the Python client, on one machine of 8 cores with the `s3` profile, one run each. The small
cluster has a base of 50 files and 34 sessions that wrote, and the large one the Linux source and 14,875.
Both then get 1,000 more forks and 200 committed bases. The two builds ran on different machines.

| | small, 3345043 | small, now | large, 3345043 | large, now |
|---|---|---|---|---|
| `check` | 14.0 | 1.5 | 202 | 13.9 |
| 200 `commit`s at once | 7.8 | 0.56 | 7.8 | 0.44 |
| 200 deletes of bases at once | 7.2 | 0.28 | 7.2 | 0.28 |
| deleting half of the sessions by label | 1.8 | 0.79 | 13.1 | 5.7 |
| `gc` | 5.6 | 4.6 | 9.1 | 7.9 |
| `list` | 0.15 | 0.27 | 1.8 | 1.7 |
| `import`; `export` | 0.19; 0.09 | 0.27; 0.14 | 17; 35 | 16 to 26; 29 to 40 |

`create`, `fork`, `show`, `log`, `graph`, `ls`, `cat`, `diff`, `merge`, `trim`, `du`, one `commit` and one `delete`
took under 0.4 s at both sizes. Each change below bears on its own rows only.

## `check`

It took families one at a time, and four trees at once within each. A small tree is three or four GETs in turn, so
the limit was about 35 trees a second whatever the hardware.

| option | why not, or why |
|---|---|
| a job for each family, side by side | Each job is charged for the shared memory of sound chunks, up to an eighth of the limit, so eight would take most of a server's budget |
| the command line checks families side by side | Each call would read the base again |
| **one job over the pages of many families, 128 trees at once** | One charge, and the reads share one bound in bytes |

Trees that fit in a job one by one may not fit together, so a group that outgrows it is done again one tree at a time.
What is left at the large size is 28,000 small reads at 128 at once, some 7 s, and reading the base.

## The lock on the catalogue

Every `commit`, import and delete of a base held one lock across its commit, so each took a slot of its own. The
lock is older than the [check of reads at staging](session-locks.md), which already refuses the loser of a race for a
name or a key. We first meant to make it a lock for each name, and then saw that it could go. Two things had leant on it:

- An import was forgotten before its last commit. One that now loses a race is tried again, and must not look abandoned.
- A pull read a name's holder before it locked it. It now reads the holder again in its transaction.

The limit is now the four commits in turn that one `commit` needs, which 200 share.

## Left as it is

Deletes by label went from 64 at once to 384. Python's import and export are bound by its `tarfile`; the command
line imports the same tree in about 2 s. `gc` is bound by its rounds, each of which releases pins for the next.
