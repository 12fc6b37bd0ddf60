# A host's death in an Inspect scorer was scored

**Found by** the independent test of clients.

**How it showed.** A scorer that catches exceptions gave `I` to a right sample.

**Cause.** `sentinel_failed` does nothing once the solver has ended.

**Fix.** The clean-up raises the failure. That alone is not enough, since Inspect counts the scores of a sample that has an error, so it also sets them to NaN, Inspect's mark for no score. Under `--no-sandbox-cleanup` Inspect calls no clean-up, so this does not happen.

**Cost.** None.

**Test.** `test_a_hosts_death_in_the_scorer_is_not_scored` and `test_a_score_given_after_a_hosts_death_is_in_no_metric` in `scenarios/adapters/test_inspect_scores.py`.
