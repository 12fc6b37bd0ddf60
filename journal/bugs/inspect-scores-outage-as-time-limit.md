# An outage was scored as an Inspect sample's time limit

**Found by** the independent test of clients.

**How it showed.** A store outage used up the `time_limit`, the scorer ran no command, and the score was `I`.

**Cause.** A cancelled command was judged only at the next one.

**Fix.** It is judged at once, as in [harbor-scores-server-outage-as-timeout](harbor-scores-server-outage-as-timeout.md). The clean-up also looks for a time limit in the sample's transcript.

The first version did not raise from the clean-up if it had already told Inspect through `sentinel_failed`. But a time limit outranks that, so the sample had no error.

**Cost.** None.

**Test.** `test_an_outage_is_not_a_samples_time_limit` and `test_an_outage_is_not_a_time_limit_that_comes_between_commands` in `scenarios/adapters/test_inspect_scores.py`.
