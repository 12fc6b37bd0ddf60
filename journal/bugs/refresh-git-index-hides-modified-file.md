# A refreshed index made git call a modified file clean

Found by an independent test of imports. A file was committed with CRLF before it got the attribute `text`. Git
called it modified in the original, and clean after `import --refresh-git-index`.

## Cause

The import vouched for any file whose own bytes hashed to its blob, but git converts a file before it hashes it.

## Fix

The import reads the repository's attributes and settings. A hash proves nothing for a file that they may
convert, so git compares that one itself.

## Test

`a_refreshed_index_vouches_for_no_file_that_git_would_convert` in `crates/files/disk/tests/disk/git_index.rs`, and the
last test of `scenarios/merges/test_patch_conversions.py`.

## Cost

Each entry is matched against the attributes. With over 256 KiB of them, only stat data proves a file clean.
