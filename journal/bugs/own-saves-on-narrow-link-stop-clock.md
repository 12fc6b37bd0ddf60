# On a very narrow link, a command's own saves stop its clock

**Found by** the developers, with a guard for [the fix for a slow store](slow-store-counts-against-limit.md). It is older than that.

**How it showed.** At 4 MB/s, a loop of `fsync`s of 8 MiB had up to 5 s excused in half of ten runs, before and after that fix. At 1 MB/s it ended as `interrupted`.

**Cause.** An upload shows progress only while its connection takes bytes. The time that the buffers on its way then take to drain was silence, and 2 s of that is an outage.

**What failed.** Smaller socket buffers, of 128 KiB at each end, did not cure it. A small write to the store during the silence, whose success started the silence afresh, did. But it [gave a wrong score when the store stalled only large uploads](stalled-uploads-time-out.md), which is worse than none, and was taken out.

**Fix.** An idle command pays [a fixed price for waiting](../price-of-waiting.md), whether or not the silence counts as an outage, and is given up only when nothing advances.

The silence still counted as an outage for a command that kept a thread busy, and in the figure by which the adapters void a trial. So the host now [looks for other signs of life](../silence-and-errors.md). `scenarios/outcomes/test_own_silence.py` tests both.

**Tests.** `test_a_command_that_fills_the_link_to_the_store_is_timed_out` in `scenarios/outcomes/test_command_clocks.py`. `test_a_frozen_store_stops_the_clock_of_a_large_save` guards the other side.
