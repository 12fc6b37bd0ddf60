# An idle target got an unfinished rebase

Found by the independent test of merges. The source was in mid-rebase and the target untouched. The merge
exited 0 and left conflict markers, although a mere `touch` in the target made it a conflict.

## Cause

The fast-forward returned before the rules for repositories ran.

## Fix

Under the preset there is no fast-forward if the source is in an unfinished command that the target's checkout
is not in. The usual rules then refuse it. The other rules need nothing: an idle target made no commit, and
the source's repository is whole by itself.

## Test

`an_unfinished_command_goes_with_the_side_that_leads` in `crates/cli/tests/merge_code/whole.rs`. It fails with
the program of 9e01e68.

## Cost

Seven lookups in each git directory that the source changed.
