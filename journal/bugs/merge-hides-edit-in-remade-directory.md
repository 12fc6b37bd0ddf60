# Git called an edited file clean after a merge

Found by the independent test of merges. The target ran `rm -r gen; mkdir gen` and wrote other bytes to
`gen/api`, which the source marked `assume-unchanged`. The merge exited 0 and `git status` showed nothing.

## Cause

The same blind spot as in [the pruned objects](preset-misses-pruned-objects.md): a directory that was made
again stood for all that is in it.

## Fix

The check walks the target's changes at every depth, wherever the source has the path too. It does so only if
the source's index has a mark at all, since the walk may now enter a large directory.

## Test

`a_mark_does_not_hide_an_edit_in_a_directory_that_was_made_again` in `crates/cli/tests/merge_code/whole.rs`.
It fails with the program of 9e01e68.

## Cost

None for an index with no marks, which now skips the check.
