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

The false conflict after criss-cross merges stays, with an expected failure in `scenarios/merges/test_merge_limits.py`.
Git merges the ancestors against their own ancestor, but the collector does not keep that one, so the result
would depend on collection. Taking the side that differs from every ancestor needs no third tree, but silently
drops a revert.

No rule on the four trees can be right. Let the ancestors have 1 and 0, the source 2 and the target 1. If their own
ancestor had 0, the target has changed nothing. If it had 1, the crossing gave 0, and the target's 1 is an edit.

The search for that fifth tree was tried on the random histories of `crates/files/merge/tests/collected.rs`, with 2,000
seeds. Of 9,847 merges with two ancestors, it had been collected in 124, and in 52 the pruned graph named another
point, against which a merge could silently be wrong. Keeping more would not mend a store that is already
collected, so the merge itself was not built.
