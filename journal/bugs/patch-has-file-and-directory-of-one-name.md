# `diff -p` gave a patch with a file and a directory of one name

Found by the independent test of clients. A file that was marked `assume-unchanged` had become a directory. The
patch kept the file and added the directory's, and git refused it.

## Cause

A marked entry stayed whatever else was added, but git drops one that is in the way.

## Fix

The patch is refused with the file's name.

## Test

`a_marked_file_with_others_in_its_way_is_named` in `crates/cli/tests/patches.rs`.

## Cost

It is refused also if what is in the way is ignored or empty.
