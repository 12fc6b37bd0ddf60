# A host's clock that was ahead hid a merged edit from a build

It was a stated limit, and the independent test of merges showed it. The target's output was dated a minute
ahead, the merge dated the source's edit by the server's clock, and `make` kept the output.

## Cause

The stamp came from the server's clock alone.

## Fix

The stamp and its ranks come after the newest time that a clock has given a file on either side since the
ancestor, if that is at most 30 minutes ahead. That is the earlier of a file's modification and change times.

## A wrong first fix

The test that found it stood in for the skew with `touch -d`, so the first fix counted a modification time of up
to two minutes past the change time. A review showed what that costs with clocks that agree: one fixture that a
test had dated ahead took all merged files into the future, where `make` missed later edits and `ninja` failed.
Such a fixture cannot be told from the stand-in's output, so no rule serves both. A file that was dated ahead by
hand now counts for nothing, as with `git merge`, and the test sets a real clock apart.

## Test

`test_an_edit_comes_after_an_output_from_a_clock_that_is_ahead` in `scenarios/merges/test_merge_limits.py` runs the
server five minutes behind. `a_file_that_is_dated_ahead_takes_no_other_into_the_future` in
`crates/cli/tests/merge_code/builds.rs` shows the first fix's fault.

## Cost

Every true merge reads the keys that the target has changed since the ancestor, in its turn, and waits up to 5
ms after the merge before it.

## A clock that is far ahead

A clock that was over 30 minutes ahead was not followed, so the build stayed stale. Following any clock would let one
wrong date take every later merge into the future. So since 0.6 the limit holds where the times are made. Each answer
to a heartbeat has the server's time, the host carries it forward on its monotonic clock, and it dates no file more
than 15 minutes past that. It goes by the fastest server that it has heard, since one server whose clock fell back
would otherwise date the edits of many healthy hosts before their outputs. Times at the limit still rise.

`test_an_edit_comes_after_an_output_from_a_clock_far_ahead` in `scenarios/merges/test_merged_builds.py` was the expected
failure, and passes.
