# A slow store counts against a time limit (open)

**Found by** the developers.

**How it shows.** With 400 ms added to each request to the store, thirty `fsync`s reach a limit of 6 s.

**Why it stays.** A command chooses how often it waits for the store. If such waits stopped its clock, a loop of `fsync`s would spend nearly all its time with the clock stopped. It would then either outrun its limit, or reach `--timeout` and end as `interrupted`, which is not scored. So the clock stops only for what no command can cause: a request that fails, or has no answer for 2 s. A lower threshold would only move the line, since some store is always just under it.

**Test.** `test_a_slow_store_stops_the_clock` in `scenarios/test_command_clocks.py` is expected to fail.
