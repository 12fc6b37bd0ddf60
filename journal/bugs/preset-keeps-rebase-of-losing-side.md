# The losing side's rebase outlived its `HEAD`

Found by the independent test of merges. The target was in mid-rebase and the source committed. With
`--take-source '*'` the result had the source's `HEAD` and the target's `rebase-merge`, and `git rebase
--abort` then dropped the source's commit.

## Cause

The leader overruled only rows, and a file that only the target changed has no row.

## Fix

The target's changes to the files of each checkout get rows first. Dropping a rebase could in turn lose the
uncommitted work that `--autostash` put aside, whose only name is a file in that directory. So those commits,
and the one that the command would go back to, count as [tips](preset-loses-commit-named-on-both-sides.md).

## Test

`an_unfinished_command_goes_with_the_side_that_leads` in `crates/cli/tests/merge_code/whole.rs`. It fails with
the program of 9e01e68.

## Cost

A few more rows.
