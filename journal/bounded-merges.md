# Merges within a byte budget

## The problem

Three scripts each took a server down, or held it up for seconds:

| work | cause |
|---|---|
| 16 merges at once of 100,000 files passed 4 GiB | Each planned at once with no bound, and kept a future of several kilobytes for every row. |
| one file with 8,000 extents and 8,000 names killed each server in turn | The file was loaded once for each name. |
| 4,000 nested directories stalled unrelated calls | Every path was resolved from the root and checked against all of its parents, on the threads that commit. |

## What is built

- Each tree is read through `Files`, which charges the job, goes on from the last path that it
  resolved, and loads a linked file once. Comparisons, renames and line merges of linked files are
  also worked out once. Passes that looked at all of a path's parents now ask only its directory.
- Rows are charged before they are read, so a merge that is too large ends early.
- Planning and storing run on the work threads, and are dropped when the caller goes. Only the
  commit runs beside other commits, and its answer is encoded beforehand.
- The search for ancestors asks for one row of links at a time. The ledger scans only forwards, so
  that row is found by growing steps and bisection.

The three scripts then gave a peak of 509 MiB, a peak of 76 MiB, and a slowest unrelated call of 0.03 s.

`merges/shapes` counts reads of an uncached tree at two sizes. Its first version counted three reads
for any merge, since a map of one node is never read again.

## Turns and memory

The budget deadlocks if a job holds memory while it waits for a turn whose holder waits for memory.
So a plan that passes 48 MiB before its turn stops, and a smaller one is kept for at most half a
second of waiting.

## Plans that follow their target

Each of 16 racing merges used to plan again in its turn. Three ways round that were weighed:

| option | |
|---|---|
| Keep the source's half of the plan | It saves under half, since the target's lookups, the dates and the edits remain. Not built. |
| Merge all who wait in one turn | It needs the same proof that they are independent, and then one answer for many keys. Not built. |
| **Record what a plan read, and keep it if later records changed none of that** | Chosen. |

Any new entry changes its directory's times and link count, so those are patched into the plan
instead of voiding it. A read that goes round the record counts as reading everything, so a new pass
can be slow but not wrong. The random histories plan every merge against earlier states of its target
too, and require the same edits as a fresh plan's, byte for byte.

On Linux, with a load of 125 to 150 on 32 cores, a turn fell from 15 to 40 ms to mostly 3 to 15 ms,
and the p50 of 16 at once from 426 ms to 274 ms, in one run each. Copying large futures then took
a quarter of the time, and boxing them gave 194 and 231 ms. The first release took 416 ms beside those.
A quiet machine was not measured.

## What went wrong

Stopping a merge with its caller made the large benchmark fail: the last merges waited longer than the
client's 30 s, and were then dropped. The clients now start the timeout afresh while the target moves.
A single merge that outlasts the timeout still fails, with nothing changed.

## What is left

- A merge between families reads all links below its source in the other shard, in one answer.
- A line merge that has started runs to its end, since the library cannot be interrupted.
- Parsed git indexes take up to 96 MiB besides the budget.
- Storing a root is charged a flat amount. Edits that are scattered over a map of more than about
  100 MB can take more.
