# `diff -p` gave other line ends than git records

Found by independent tests of merges and patches, in three forms. Under `text=auto`, a file that was committed
with CRLF came out with LF if the checkpoint had an unstaged edit of it, or if it was moved and then edited. And
the files that `git add --renormalize` changed were left out.

## Cause

Git keeps CRLF if the staged blob has it, and the patch took the first tree's file for that blob. It also took
equal bytes for equal blobs, whatever the indexes and attributes said.

## Fix

The patch now decides as git does. A file that the index's stat data vouches for is its staged blob. Any other
is converted, and the staged blob is found by its id: in either tree, or in the repository. If it is needed and
cannot be read, the patch is refused with the file's name. Files with equal bytes are compared if
their entries or attributes differ.

## Test

`a_patch_has_the_line_ends_that_git_records` in `crates/cli/tests/patches.rs`, and
`scenarios/merges/test_patch_conversions.py`, whose tests were expected failures.

## Cost

A changed file of up to 32 MiB that is staged is hashed, and a change to attributes visits every path below it.
