# What a merge left behind, seen from an earlier state

## The problem

A child is merged into the root, and something stays behind. Its link records what, for the child as it was. But that link is also the root's only way to the child's parent, and to every state between. When the parent later pulled from the root, the record was applied to the parent's files, and four stories lost work with exit 0. In each, the child had changed two things that belong together, and only one of them was a change against the root:

| the child | stayed behind | counted as merged |
|---|---|---|
| checkpointed a database | the database | the removal of the parent's log |
| moved the parent's file to `/tmp` | the new name | the removal of the old one |
| removed the `.git` of the parent's clone in `/tmp` | the files | their removal, as a repository's |
| did not track a file that an ancestor did | the file | its removal |

## The law

`a_pull_takes_no_file_that_a_descendant_has_kept` makes a line of two to four sessions, merges the last into the root, and pulls the root into each of the others. A pull may take a file from its owner only if the last session has dropped that inode too, or the answer lists it. It covers moves, links, repositories and scratch places. It has no databases, changing ignore rules or roll-backs.

| of 10,000 seeds | stories that lose a file | pulls that apply | pulls that conflict |
|---|---|---|---|
| 0.8's rules | 62 | 9,436 | 424 |
| with the rules below, but `lost` only for removed names | 4 | 8,681 | 1,283 |
| with all of them | 0 | 8,688 | 1,283 |

Three of those four replaced a zone's file by a symlink or a directory, which `lost` now lists. The fourth was the law's own mistake: a file had been made again with the bytes of the oldest ancestor. A pull in these stories now conflicts three times as often. A third of their steps remove or move something, so that is far more than real work will see. In the older law about three sessions, 12,623 merges apply where 12,626 did.

## Options

**Compare the link's source with its result.** That is exact, but both may have been collected, and collection must change no result.

**Record the inodes that stayed behind.** Every link would then have a list of its own. Paths fall into classes by those lists, and the collector keeps every branching point once a family has more than four, so both costs would grow with each merge. An edit by rename would still hide a move.

**Trust everything that a link matches.** We built this. Two older tests failed at once, since a sibling then brings back a file that the winner had deleted. That is the same doubt, answered wrongly in the other direction.

**Doubt every path behind such a link.** The parent edits a file, the child edits it again, and the parent's pull would conflict. That is every tree search.

**Doubt only removals,** which is what we kept. It is the one change whose other half can lie elsewhere, and a refusal loses nothing.

## The rules

1. A database's logs have the database's ancestors.
2. A file that a link names by itself stayed behind, whatever any index says of it.
3. If the source knows the ancestor only through a *later* state from which something was left behind, a removal must also hold against the ancestor from before that link. Otherwise it is a conflict. A file that the source has under another name is exempt, and so is a zone's, which `lost` lists.

The third needs to know whether a link leads straight to the ancestor. Without that, a child could not pull the root's later removal of the child's own file. The first design read it from the graph, and was wrong: the collector joins links across deleted sessions, so a link to the deleted child becomes a straight link to its parent. It now adds an empty policy to such a link, and keeps a straight link beside a wider one. `collection_changes_no_ancestor` compares this answer too, and passed 10,000 seeds.

## What a tester then found

**A push undid the third rule.** If the parent or a sibling is merged into the root first, the file does not come, since the root seems to have removed it. That merge's link then vouched for the removal, and the pull deleted the file. Refusing the push would refuse every second winner of a search in which the first deleted a file. So the push applies as before, and its link names those files, which keep their earlier ancestors. The law now has such pushes. The figures above are from before that.

**So did a second push,** as the next tester found. Its ancestor is the state of the first push, to which that link leads straight, so no file was looked at. The candidates are now all that the source has changed since any older ancestor, which the merge lists anyway. That tester also had a second winner refused after the first had deleted 6,000 files, since the link had no room for their names. A directory that the result lacks now stands for its files. After a collection, two links could lead to one state, and the search named the exclusions of one while it took the reach of the other. It now keeps the way that has the better reach.

**The first rule was too wide.** It went by names alone, so `app.db-shm`, an empty log, or `build.wal` beside a directory `build` lost its ancestor although it had come. A later removal of it was then dropped. The rule now takes a log as the merge itself does, with bytes and beside a file. If the link has only a wider glob for the database, the log must merge alike with both ancestors.

## What was left

[merges-that-cannot-tell](merges-that-cannot-tell.md) takes these up.

- With up to two pushes before each pull, the law fails for one of 10,000 seeds, 8762, and 1,257 of 9,973 pulls conflict. A child moves a tracked file of its parent's repository in `/tmp` into an ignored place, and leaves a symlink. We had no time to find the cause.
- A fork that has changed nothing counts as a later state than its origin. So if a session's checkpoint is merged in its place, its pull can have a false conflict.
- A push is still refused if the files that its link must name, in directories that remain, pass 16,384 or 384 KiB.
- A link that 0.8's collector has already joined has no mark, and counts as straight.
- Links with the same list of globs are ignored together. So a file that did reach the root by an earlier merge can still be doubted.
- If the parent is merged *into* the root, a tracked file that its child left behind under a directory's glob or an ending does not come, and is not listed again. Nothing is removed, and a merge of the child with `--take-source` brings it.
- `sed -i f; mv f /tmp` gives a new inode, so a direct merge still takes it for a removal and an unrelated file.
- At 2,000 seeds the older laws report ten stories, with and without these rules. The three that we read are the conflicts that `refuse_successors` makes on purpose, which the laws do not model.
