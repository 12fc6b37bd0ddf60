# `diff -p` refused a fork whose checkpoint had an edit of a CRLF file

Found by a review of [an earlier fix](patch-converts-committed-crlf.md), which caused it. Under `text=auto
eol=crlf`, with the objects in a pack as in any clone, the patch of every second-generation fork was refused.

## Cause

The line ends depend on the staged blob, and the patch could read only a loose one.

## Fix

It reads packs too, with their deltas.

## Test

The first three stories of `a_patch_has_the_line_ends_that_git_records` in `crates/cli/tests/patches.rs`.

## Cost

The refusal stays for a blob that lies in an alternate repository, or is over 512 KiB larger than its file.
