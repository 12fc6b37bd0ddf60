# Collecting what has changed

## The problem

A pause made its family dirty, and a pass loaded every row of the family, file bytes included. One run
in a family of a million forks took a server from 148 MiB to 2.4 GiB. The same happened to one session
with 20,000 saves of 40 KB.

## Options

Only the last was built. The others were ruled out on paper.

| option | verdict |
|---|---|
| Count references to chunks | Exact, but a row for each chunk, a hot count on every fork, and increments that must happen once across crashes. A wrong count is a loss. |
| For each upload, mark from the first retained point on each way up from it | Fails: a later record may name what its lease acquired although an earlier one did not, and a fork can hold an older recipe than its parent now has. |
| Mark from a session and all that descends from it | Needs links in reverse, and after one merge into the trunk that is most of the family. |
| Two generations: private sessions alone, and the family when enough has changed | **Chosen.** |

## Private sessions

A session is private until it is forked, held, trimmed or compacted. Each of those deletes one marker
row. Only its own records and lease can then reach what its leases uploaded, so a pass marks from the
position that the ended lease acquired, and enters only nodes of that lease or later ones. Version 1's
sessions have no marker, so they need no migration.

Privacy by position, or by epoch, would also cover a parent between two forks. It gains little, since a
parent is forked within seconds of its pause, and a fold at the acquired position breaks the simple
form of it.

The first plan listed one upload's packs by a prefix of their names. Directory buckets list only up to
a slash, and listing the family is what had to be avoided. Packs are numbered in order, so the pass
probes for the next one with a GET of one byte. Another probe, at the size from which a pack would be
thinned, tells whether it is sparse. Whatever that misses, the hourly survey deletes.

## Passes over a family

The argument for safety is unchanged: what is unreachable in one view stays so. What changed is what is
held in memory.

- Rows are scanned, and only each session's oldest position and the exceptions are kept.
- A link between two retained points is left out of the graph. Any other link can be left out by keeping
  both its ends, which bounds the graph, and handles a deleted root with a million children.
- When marks outgrow their share, those of the later uploads are dropped and made in another round.
- The listing is read a page at a time, and judged against the committed rows.

A large family waits for one change in every eight sessions. A wait that shrank smoothly with the number
of changes was worked out first: at 100 changes a second it would have swept a million sessions every
three minutes, for a third of the time.

The price is that what a shared session leaves in a very large family may stay for hours.

## Checks

| check | found |
|---|---|
| The simulation, with limits of a few links and a few hundred bytes of marks in 30% of servers | 7 of 600 seeds leaked. Pruning in parts never went round again, and could not get past a session with more links than one part holds. The cursor is now a row, a round that removed something is repeated, and a family with no points drops its links unread. |
| 3,000 more seeds | In 6, `gc` did not finish in ten simulated minutes. Each part of a graph was a whole pass with its own marking, and two families whose parts were out of step kept each other going for all 16 rounds. One pass now prunes every part and then marks once. |
| `merge/tests/collected.rs`, now through the selection, with random limits: 3,000 histories | nothing |
| The real collector under every placement of short scripts: 9,478 interleavings | nothing |
| That model, with one rule at a time taken out of the code | It failed without the check of mentions, the check of reads at staging, the end of privacy, held edits, and the commit before a delete. It passed without held roots, so a script was added for those. It also passes if a session's pass ignores its lease's hold, whose root is in one of its records too. |
