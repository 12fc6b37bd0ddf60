# The start of a family counted as a newest ancestor

Found by the independent test of merges. Two forks of a fresh session both merged a session of another family,
and one then edited its file. Merging the idle one conflicted, and `--take-source` undid the only edit.

## Cause

Families have no link to their base. So position 0 of the forks' family was a second newest ancestor beside
the other family's work, although it is the base, from which that work descends.

## Fix

Position 0 of any session has the base's files, since a fork starts at its origin's position. So the search
drops answers at position 0 if it has any other. That needs no record, and so cannot depend on the collector.

## Test

`the_start_of_a_family_is_older_than_any_other_familys_work` in `crates/cli/tests/merge.rs`. It fails with the
program of 9e01e68.

## Cost

None.
