# `--exclude build` dropped the branch `build`

Found by the review of the design. The glob matched `.git/refs/heads/build`, and the branch's commit ended
with no name.

## Cause

The same as in [the corrupt repository](preset-exclude-corrupts-repository.md). Reading the code for it showed
a second fault. Refs were compared with the ancestors of the git directory, and not with their own. So an
excluded branch counted as merged: no later merge brought it, and merging back deleted it from the source.

## Fix

Such a glob no longer enters the directory. A ref, an index, and a list such as the stash's are now each
compared with their own ancestors. That also mends the branches that older links left out.

## Test

`a_glob_enters_a_git_directory_only_by_its_name` in `crates/cli/tests/merge_code/whole.rs`. It fails with the
program of 9e01e68. The end of `an_exclusion_that_names_gits_files_breaks_nothing` brings an excluded branch
later, and merges back.

## Cost

The refs of an older ancestor are read if a differing ref was excluded.
