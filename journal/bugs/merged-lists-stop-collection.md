# Long lists of exclusions stopped the collection of a family

Found by the independent test of merges. A trunk merged 300 winners with the preset, each leaving 60 directories
behind, and was then forked and deleted. Every `gc` of the family failed from then on.

## Cause

The collector splices a deleted line into one row of links. It bounded that row by its number of links, but each
link carries its list of globs, and the ledger takes no row of over 1 MiB.

## Fix

A splice that would make a row of over 256 KiB is dropped. The lines that have exclusions then keep their rows,
and if that is not enough all lines do, so that no row changes. A large row also ends its batch, since 512 of
them are more than one transaction takes.

## Test

`long_lists_of_exclusions_stop_no_collection` in `crates/cli/tests/merge.rs`.

## Cost

Such a family keeps the link rows of deleted sessions. It keeps none of their files for that.
