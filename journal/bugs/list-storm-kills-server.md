# Many `list` calls at once took a server past its memory

Found by the independent test under stress. With 40,000 sessions each call took about 10 MiB, and 20,000 could
be in flight.

## Cause

Nothing counted a page while it was made or sent.

## Fix

A server gathers 16 lists at once. The pages of `list`, `graph`, `log` and `list-bases` wait for room among
32,000 rows, for as long as their callers stay, and their replies count among the unread ones.

## Test

`test_a_server_survives_many_listings` in `scenarios/overload/test_memory_in_storms.py`, which was an expected failure.

## Cost

Lists past the sixteenth wait, each for about a round trip to the store. The bound is on rows, so sessions with
large labels take more.
