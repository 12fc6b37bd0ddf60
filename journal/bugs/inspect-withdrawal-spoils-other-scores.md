# Withdrawing one sample's score spoils the others'

**Found by** the second independent test of the clients.

**How it showed.** A scorer returned shared constants. After one host's death every later wrong sample had NaN, and the mean was 1.0 for 0.25.

**Cause.** The adapter changed the scorer's own object.

**Fix.** It puts copies in the three places that hold the score: the sample's state, its events, and the results from which Inspect computes metrics. The last is a local variable of Inspect's, which is filled only after the score's event. So the adapter now acts at the end of the scorer's span.

**Test.** `test_a_withdrawn_score_takes_no_other_samples_with_it` in `scenarios/adapters/test_inspect_as_under_docker.py`.

**Cost.** The adapter relies on one more of Inspect's private names.
