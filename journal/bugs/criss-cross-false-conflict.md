# A file that one side edits conflicts after a crossing (open)

**Found by** the developers, who admitted it in the manual.

**How it shows.** Two sessions merge each other's earlier positions. One of them edited a file before that, and does so again. Its next merge is refused, although the other never touched the file.

**Cause.** There are two newest ancestors, they differ on the file, and a path merges only if both give it one result.

## What was tried

Git merges the ancestors against their own ancestor, but the collector does not keep that one, so the result
would depend on collection. Taking the side that differs from every ancestor needs no third tree, but silently
drops a revert.

No rule on the four trees can be right. Let the ancestors have 1 and 0, the source 2 and the target 1. If their own
ancestor had 0, the target has changed nothing. If it had 1, the crossing gave 0, and the target's 1 is an edit.

The search for that fifth tree was tried on the random histories of `crates/files/merge/tests/collected.rs`, with 2,000
seeds. Of 9,847 merges with two ancestors, it had been collected in 124, and in 52 the pruned graph named another
point, against which a merge could silently be wrong. Keeping more would not mend a store that is already
collected, so the merge itself was not built.

The base is always kept, so it looks like a safe fifth tree wherever one ancestor still has the base's very inode. It is not. Let a third session change 0 to 1, and
the first ancestor merge that. Let it change the file back, and the second ancestor merge that, which touches nothing. Their own ancestor has 1, so this is the second case
above, and the base would have us overwrite the target's edit.

A crossing merge is itself the merge of the two ancestors, so we also tried finding one in either side's links, to use as the only ancestor. On the same 2,000 seeds the whole graph had one for 983 of the 9,847. In 45 of those its files had been collected. In 46 others the pruned graph showed one that the whole graph lacks, since a link passes over deleted sessions. That tree has a third session's changes too, which a merge against it would silently undo.

So the merge of a store that exists can only refuse. A cure for later crossings needs the collector to keep the ancestors of ancestors, to any depth, and a stored mark of where it has done so.

**Test.** `test_a_file_that_one_side_edits_merges_after_a_crossing` in `scenarios/merges/test_merge_limits.py` is an expected failure.
