# Two forks' shell histories conflicted under the preset

It was a stated limit. Any interactive shell in an image writes `~/.bash_history`, so two forks conflicted
there.

## Cause

The preset left only each home's `.cache` behind.

## Fix

It treats a home's `.*_history` in the same way.

## Test

The test of an image's temporary files in `crates/cli/tests/merge_code/left_behind.rs`.

## Cost

None.

The false conflict after criss-cross merges [stays](criss-cross-false-conflict.md).
