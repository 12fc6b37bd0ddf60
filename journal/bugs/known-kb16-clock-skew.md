# A host's clock that was ahead hid a merged edit from a build

It was a stated limit, and the independent test of merges showed it. The target's output was dated a minute
ahead, the merge dated the source's edit by the server's clock, and `make` kept the output.

## Cause

The stamp came from the server's clock alone.

## Fix

The stamp and its ranks come after the newest time that either side has written since the ancestor, if that is
at most 30 minutes ahead.

At first every such time counted. But then one fixture that a test had dated ahead would take all merged files
into the future, where an untracked output hides later edits of its input. A clock that is ahead shows in the
change time too, so a time counts only up to two minutes past that.

## Test

`an_edit_comes_after_an_output_from_a_clock_that_is_ahead` in `crates/cli/tests/merge_code/builds.rs`, and
`a_stamp_avoids_the_given_seconds_and_the_future` in `crates/merge/tests/merges/times.rs`. Both date a file
ahead, and neither skews a real clock.

## Cost

Every true merge reads the keys that the target has changed since the ancestor, in its turn, and waits up to 5
ms after the merge before it. A file that is dated up to two minutes ahead takes the merged files along.
