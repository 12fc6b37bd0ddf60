# A fork from between two merges kept a stale output

It was a stated limit, and the independent test of merges showed it with `make`. A position between two merges
in a row was forked by its number, and the target was then merged into that fork.

## Cause

Merges in a row shared their times, so the position between them had the earlier files at their final times. A
later merge then moved only the later files, past the inputs that they were older than.

## Fix

The series is gone, with the leader's memory of it. Each merge that brings an untracked file dates the target's
changes afresh.

## Test

`a_session_may_descend_from_between_two_merges` in `crates/cli/tests/merge_code/in_a_row.rs`.

## Cost

Merges in a row that bring untracked files again cost what all the earlier ones brought, and racing ones are
planned in their turns. [merges-in-a-row](../merges-in-a-row.md) has what the series had gained.

A review merged winners of 300 untracked files each into one target at once, with debug builds on a loaded
machine and one run of each. 32 winners went from 0.8 s and 2.0 MB stored to 2.5 s and 5.7 MB, and 96 from 2.9 s
and 6.4 MB to 20.3 s and 48 MB.

`test_a_merge_leaves_alone_what_earlier_ones_brought` in `scenarios/merges/test_merged_builds.py` is the expected failure
for that cost. It counts the files that each merge dates again.
