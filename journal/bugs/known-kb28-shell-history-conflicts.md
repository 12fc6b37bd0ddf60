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

## What is left

The false conflict after criss-cross merges stays, with an expected failure in `scenarios/test_merge_limits.py`.
Git merges the ancestors against their own ancestor, but the collector does not keep that one, so the result
would depend on collection. Taking the side that differs from every ancestor needs no third tree, but silently
drops a revert. Neither was built.
