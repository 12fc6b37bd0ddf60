# Compaction and the tail

A resume must cost the same at generation 2,000 as at generation 1, and a fork must copy nothing.

## How a position finds its files

| | resume | fork | when an ancestor is deleted |
|---|---|---|---|
| walk back through parents to a root | up to 64 dependent reads | one row | its rows must stay linked |
| copy the tail into the child | one read | up to 256 KiB a child | nothing |
| each record has a *recipe* (chosen) | the record, then the edits that it names | a root and a few spans | edits stay while a recipe names them |

Only the last was built; the others were ruled out on paper. A recipe is a root and spans of `(session, first, last)`. The server refuses edits that would take a tail past 64 records or 256 KiB, inherited ones included, so the bound does not rest on hosts behaving. A fork stores 167 bytes a child (`forklog bench cost`).

Rows are ordered by family and then by session, so the session, its head record, its edits and its keys are usually one leaf of the shard's map.

## Who folds

Hosts, since they have the tree cached and there are 3,000 of them. A fold swaps the recipes of the records from its position on. It adds no position and changes no answer.

That was first thought to be all the compaction there is. It bounds time, but not space: a record that removes a large file is a small edit on a root that still has the file, and trimming up to it frees nothing. So the collector folds too, exactly where a kept record follows a state that is not kept.

Two leaks were found there by freezing the collector at each of its requests while other calls ran:

- A fork taken during that fold copied the old recipe, and the pass then declared the family clean. A pass now leaves the family dirty if anything is still worth folding.
- A merge from another family pinned a recipe with its tail, for good. The tail is now folded before it is pinned, at the price of a PUT and a commit on such merges.

## Measured

`forklog bench ancestry --scale full --seed 12` on Linux in git, `s3` profile, 30 cold resumes at each depth beside a running `gc`. The machine was shared, with a load of about 90 on 32 cores.

| generation | p50 | p99 (the worst of 30) |
|---|---|---|
| 1 | 297 ms | 469 ms |
| 200 | 272 ms | 565 ms |
| 2,000 | 297 ms | 624 ms |

The medians are flat. The worst cases miss the goal of 1.2 times generation 1 (1.20 and 1.33); one sample decides each, and whether depth or noise caused that is not known.
