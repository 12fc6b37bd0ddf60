# Inspect scored a disturbed sample under `--no-sandbox-cleanup`

**Found by** reading Inspect, while its other scores were fixed.

**How it showed.** A scorer caught the failure of a dead host and gave 0, which was kept. So was the score after a time limit that an outage had used up.

**Cause.** Scores were withdrawn only in the sandbox's clean-up.

**Fix.** They are also withdrawn at each score in the sample's transcript. With no clean-up the sample has NaN, and no error.

**Test.** `test_a_disturbed_sample_has_no_score_without_the_clean_up` and `test_an_outage_is_not_a_time_limit_that_comes_between_commands` in `scenarios/adapters/test_inspect_scores.py`.

**Cost.** It depends on Inspect's private `_subscribe`.
