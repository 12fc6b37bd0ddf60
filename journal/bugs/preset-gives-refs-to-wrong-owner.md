# The repository's user could not commit after a merge

Found by the independent test of merges. The repository belonged to another user than the workspace did, and
the source had a branch `fix/login`. The merge made `refs/heads/fix/` as the workspace owner's, with mode 755.

## Cause

Files and directories that the merge made got a fixed owner and mode.

## Fix

A directory is made like a side's version of it, or else like the directory above, with its access control
lists. A file takes its directory's owner, and the mode and lists of `HEAD`, which show what git's umask and
`core.sharedRepository` give.

## Test

`what_the_merge_makes_is_like_what_git_made` in `crates/cli/tests/merge_code/whole.rs`. It fails with the
program of 9e01e68.

## Cost

None.
