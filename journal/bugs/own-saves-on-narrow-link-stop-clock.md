# On a very narrow link, a command's own saves stop its clock (open)

**Found by** the developers, with a guard for [the fix for a slow store](slow-store-counts-against-limit.md). It is older than that.

**How it shows.** At 4 MB/s, a loop of `fsync`s of 8 MiB had up to 5 s excused in half of ten runs, before and after that fix. At 1 MB/s it ends as `interrupted`.

**Cause,** by reading. An upload shows progress only while the socket takes its bytes. The time that the buffers then take to drain is silence, and 2 s of that is an outage.

**Fix.** None was tried.

**Test.** The case `very narrow` of `test_a_command_that_fills_the_link_to_the_store_stops_no_clock` in `scenarios/test_command_clocks.py` is expected to fail.
