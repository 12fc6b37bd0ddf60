# Stalled large uploads counted against a command's time limit

**Found by** a review of [the fix for a lease's own saves on a narrow link](own-saves-on-narrow-link-stop-clock.md), which brought it in.

**How it showed.** The store answered uploads of over 2 MiB after 12 s, and small ones at once. An `fsync` of 4 MiB with a limit of 6 s, beside a second command, was `timed_out` with no time excused. Before that fix it exited with 0, with 11.8 s excused.

**Cause.** The host ended the silence at each small write that succeeded, with no bound, so a stalled upload looked like one on a narrow link.

**Fix.** The small writes are gone, and an upload with no answer for 2 s is an outage again.

**Not tried.** Keeping them, and giving `interrupted` if the limit runs out while such an upload is unanswered. A loop of saves on a narrow link would mostly end that way too.

**Test.** `test_a_store_that_stalls_only_large_uploads_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** The bug on a very narrow link was open again, until [the small writes came back with a bound](../silence-and-errors.md).

**How it ended.** Under [one rule](../one-rule-for-time-limits.md), a store that answers small requests is not stalled, since a narrow link looks the same. That is now a limit, which `test_a_store_that_holds_only_large_uploads_is_taken_for_a_narrow_link` shows.
