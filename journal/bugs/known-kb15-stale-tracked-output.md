# A merge lifted a tracked output above its input

Seed 5021 of `checker.build_twin` found it. A tracked output was due to be made again. The source made it,
restored it with `git checkout`, and wrote an untracked file. After the merge `make` kept the old output, which
it does not after `git merge`.

## Cause

A merge that brings an untracked file dates all that the source touched, since that file may have been built
from an edit that was undone. It kept the order only among the files that it dated.

## Fix

A file that the source last touched before it wrote any of the untracked files keeps its time, since those have
all seen it as it is. One that must rise takes along the tracked files that are newer in the target and have
changed since the base.

## What is left

The output stays stale where the stale output and its input are both as in the base, and the source restored the
output after it wrote an untracked file. Taking along the base's files too would close it. But a checkout is
dated in the order of its paths, so one reverted edit would then date half of the tree again and rebuild it, and
a tree of over 500,000 such paths could not be merged. That was built, and undone. It passed the
expected failure, but the review of it showed three new stale builds, each set off by restoring any file, such as a
README: the lifted outputs passed a new untracked input, an ignored one, and one in the repository around them. Those
inputs cannot all be lifted too, since an ignored file may as well be an output. Dating the untracked file earlier
instead does not work either, since it may be an input of the target's ignored outputs.

It is no fault of the merge, though. The source's own steps leave that output stale in a plain directory, with no merge
at all. `test_a_restored_output_is_as_stale_as_in_a_plain_directory` in `scenarios/merges/test_merge_limits.py` runs both.

The manual's other cases need to know which file is built from which, and times cannot say it:

- An ignored input of one side stays behind or keeps its time, as with `git merge`, which does not touch it.
- Two untracked files look the same whichever is the other's input, and the two readings need opposite orders. The same holds for any two files in no repository.
- For a tracked output whose inputs each side changed, `git merge` writes both in the order of their paths, and is stale too.
- A tool's own record of a build names contents, so no time makes a mixed build right.

Seed 5021 passes now. Seed 7221 fails with and without this fix. By our reading it is one of those cases: an
untracked file is an input of a tracked output, and git's side of the comparison never gets that file.

## Test

`a_tracked_output_that_the_source_restored_stays_older_than_its_input` in
`crates/cli/tests/merge_code/builds.rs`.

## Cost

Such a merge compares the target with its base, and the next build redoes what depends on the files that were
taken along.

## A tracked output whose input is untracked

In general no times can serve this. Let git track `x` and not `y`, let the target change `x`, and the source `y`. Under
the rule `y: x`, the source's `y` is from the old `x`, so `x` must be newer. Under `x: y`, the target's `x` is from the
old `y`, so `y` must be newer. The merge sees the same trees and times in both, and the rule may be in no file at all.
It serves the first, which is the usual one. `test_a_tracked_edit_comes_after_the_other_sides_untracked_one` in
`scenarios/merges/test_merged_builds.py` asserts that.

We took this for a proof that `test_a_tracked_output_is_redone_for_an_untracked_input` could not pass, and that was
wrong. There the target makes `x` again with the same bytes, so `y` has seen `x` as it is, and only one order is at
stake. The merge lifted `x` in case another of the target's files was built from an edit of `x` that was then undone.
That cannot be so if the target wrote all its other files later, and such an `x` now keeps its time. This mirrors the
rule for the source above. It compares the target's oldest touched files, 64 at a time, until one differs.
