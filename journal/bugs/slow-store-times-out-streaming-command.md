# A slow store timed out a command that moved much output or input

**Found by** a later independent test of clients.

**How it showed.** With 400 ms added to each request to the store, commands that printed or read 12 MB reached a limit of 5 s, with nothing excused.

**Cause.** Each piece of a stream takes a call that waits for the store. [A slow store](slow-store-counts-against-limit.md) was excused only for a lease that waited in its mount.

**Fix.** It is excused for the same waits as an outage: in the mount, for a full output, and on credit for an empty input.

**Test.** `test_a_slow_store_that_holds_up_a_stream_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** A host also times the store while a command with a time limit has an open, empty input, or any has a full output.
