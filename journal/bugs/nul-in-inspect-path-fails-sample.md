# A NUL in a path took an Inspect sample's score away

**Found by** a lead of the independent test of clients.

**How it showed.** A tool that gave such a path to `read_file` or `write_file` ended its sample with an error, so a model could void its own 0.

**Cause.** The host's refusal came through as `Invalid`. Inspect tells the model only of a `ValueError` that says `embedded null byte`.

**Fix.** The provider raises that.

**Test.** `test_a_nul_in_a_path_is_a_tools_error` in `scenarios/adapters/test_inspect_scores.py`.

**Cost.** None.

**A lead beside it** was that `write_file` from a thread that outlives its sample raises `RuntimeError`. `test_a_write_that_outlives_its_sample_takes_no_score_away` has a thread write through the sample's end, and ignores what it raises. The sample kept its score with no change to the provider, so that is no bug.
