# A merge recorded no history if two position numbers were equal

Found by the independent test of the core, whose model of merges disagreed in 3 of 421. A session had merged two
forks and had the very files of one of them, at a position of the same number. Merging it into that fork said
that nothing was new. A later revert in the other fork was then dropped with exit 0.

## Cause

So that the start of a fork counts as its parent, the merge took a source with the ancestor's files and position
number for the ancestor itself.

## Fix

It follows the source through the starts of forks, and records nothing only if that leads to the ancestor.

## Test

`a_merge_that_brings_only_history_is_recorded` in `crates/cli/tests/merge.rs`.

## Cost

Merging a parent back into the child that it has just merged now always makes a position. Before, that depended
on how often the child had saved.
