# A commit lost its names when each side moved one branch back

Found by the review of the design. Two branches were on one commit, and each side moved one of them back. No
ref was deleted, and the commit ended with no name.

## Cause

The merge looked only at deletions. So did the first fix that was suggested for [the related
case](preset-loses-commit-named-on-both-sides.md).

## Fix

The rule for tips that is described there.

## Test

`a_commit_that_each_side_reaches_by_another_name_keeps_one` in `crates/cli/tests/merge_code/whole.rs`. It
fails with the program of 9e01e68.

## Cost

As there.
