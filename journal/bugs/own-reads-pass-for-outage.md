# On a link with a long queue, a command's own reads pass for an outage

**Found by** the review that found [the same for a slow store](own-reads-pass-for-slow-store.md). It is older than that.

**How it shows.** A command read 16 cold files at once, over links of 8 to 40 Mbit/s with queues of 0.4 to 1.5 s. Of its 20 s, 2.6 to 4.8 s were excused in six runs of ten.

**Cause,** by reading. The queue, and the packets that it drops, keep some request from being answered for 2 s. That is an outage, whoever filled the link. Which service fell silent was not measured.

**Fix.** An idle command pays [a fixed price for waiting](../price-of-waiting.md), so such reads bring it to its limit whatever the silence is taken for. For a busy command, and for the adapters, [a measured queue extends the silence that is allowed](../silence-and-errors.md). Excusing nothing while the link has a queue would let a sibling's traffic turn a real outage into a timeout, and a host does not know which lease its traffic is for.

**Test.** `test_a_commands_own_reads_do_not_pass_for_an_outage` in `scenarios/outcomes/test_command_clocks.py` asserts the outcome, since `waited_seconds` is now rightly positive. That outcome held before the fix too, because the test's timeout is long. `test_reads_that_advance_between_silences_are_timed_out` is the one that fails without the fix.
