# `diff -p` added the files of a repository that replaced a tracked file

Found by an independent test of patches. Git records only that repository's commit.

## Cause

Any path that the index had, other than a submodule, counted as a plain directory.

## Fix

A directory in a tracked file's place is entered only if it is no repository with a commit.

## Test

`a_repository_in_place_of_a_tracked_file_is_recorded_by_its_commit` in `crates/cli/tests/patches.rs`.

## Cost

None.
