# A busy command pays for the store's small troubles

**Found by** the review of what the journal had left open.

**How it shows.** With 120 ms added to each request, 50 saves beside a busy loop reach a limit of 3 s. By reading, the same holds for a store that stalls only large uploads, for errors that take under a quarter of the time, and for a slow store while over 1 MiB is unsaved. A cut of under 4 s between the servers and a host is likewise charged to a stream.

**Cause.** While a thread can run, only an [outage](../silence-and-errors.md) stops the clock.

**No fix is possible.** Take two commands, each with one process that computes and one that saves in a loop. The first ends when its saves are done, and the second when its computation is. On a local disk the first keeps its limit and the second does not. Until that limit a host sees the same of both, so a rule that lets the first run on gives the second time that it has not earned.

Such a gift is harmless only if no command can bring it about. But a command chooses the size and the rate of its uploads. So it can cause [a silence of large uploads](buffered-packs-show-no-progress.md), a store that is slow under its own load, and its share of the slow answers and errors that every store gives. The thresholds mark what it cannot cause. To lower them moves the wrong answers from a rare fault to any agent that wants one.

**Test.** `test_a_slightly_slow_store_times_no_busy_command_out` in `scenarios/outcomes/test_unexcused_waits.py` is an expected failure. `test_slow_saves_buy_no_time_for_a_computation_beside_them` runs the second command.

**How it ended.** Under [one rule](../one-rule-for-time-limits.md), threads are not sampled, so a busy command is treated as an idle one is. In a sealed session neither waits for a save, which `test_a_slow_store_times_no_sealed_command_out` checks. In an open one both pay in full.
