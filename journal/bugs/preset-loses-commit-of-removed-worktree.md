# The commit of a removed work tree ended with no name

Found by the independent test of merges. One side removed a linked work tree in which the other had committed
on a detached `HEAD`, and `--keep-target '*'` let the removal win.

## Cause

A checkout that one side removed has no leader, and the merge of refs passed over its `HEAD`. The glob decided
it in a later pass.

## Fix

[The rule for tips](preset-loses-commit-named-on-both-sides.md) counts such a `HEAD` as absent from the
result, whichever side wins later.

The opposite choice had a fault too, which we found by reading. If the glob let the changed side win, only the
changed files came back. A removed repository then returned with its new objects and none of its old ones.
`git/removed.rs` now brings back all of a git directory that outlasts its removal.

## Test

`a_work_tree_that_is_removed_leaves_its_commit` in `crates/cli/tests/merge_code/whole.rs`. It fails with the
program of 9e01e68. So does `a_repository_that_outlasts_its_removal_is_whole`.

## Cost

A commit may get a saved name although its work tree stays.
