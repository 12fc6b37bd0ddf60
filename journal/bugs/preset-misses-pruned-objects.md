# A merged repository lacked objects that the target had pruned

Found by the independent test of merges. The source committed staged work. The target discarded it, ran `git
gc --prune=now` and committed something else. The merge exited 0, and `git fsck` found 8 of the source's 41
objects missing.

## Cause

The collection removed `.git/objects/XX`, and the commit made some of those directories again. The list of the
target's changes gave only the outermost path for a directory that is another inode than the ancestor's. The
merge entered such a path only if the target had nothing there. `rm -rf .git; git init` did the same to a
whole repository.

## Fix

The shallow list is gone, so nothing can use it by mistake. Both of its users, this one and [the search for
hidden edits](merge-hides-edit-in-remade-directory.md), now walk the target's changes at every depth. Each
object of the source is either new since the ancestor, or was there and is gone from the target, and both
kinds now get a row.

## Test

`objects_come_back_into_directories_that_the_target_made_again` in `crates/cli/tests/merge_code/whole.rs`. It
fails with the program of 9e01e68.

## Cost

It lists the object directories that the target made again. It no longer makes rows for objects that only the
target has. Neither was timed.
