# A committed change that no file shows was undone

Found by the independent test of merges. Both sides committed, and the source moved a submodule that was not
checked out, or took `assume-unchanged` off a file and edited it. `git status` showed nothing after the merge,
and the manual's recipe recorded the old version.

## Cause

When both sides commit, the index is the leader's, and the files are trusted to carry the other side's edits.
Git does not read three things from the files: the commit of a submodule that is not checked out, a file that
is marked, and modes under `core.fileMode=false`.

## Fix

Those entries are taken from the other side, staged. If the leader changed the same entry, the index is a
conflict. A submodule counts as carried only if that side's repository for it has the very commit checked out.

## Test

`a_change_that_no_file_shows_arrives_staged` in `crates/cli/tests/merge_code/whole.rs`. It fails with the
program of 9e01e68.

## Cost

It reads `config` on both sides, and the refs of each submodule that differs. A submodule whose repository is
not under its own path in `modules` counts as not checked out, so two moves of it conflict.

## What was weighed and dropped

Staging every submodule would be simpler, but two sides that each commit in a checked-out submodule would then
conflict, and those merge well.
