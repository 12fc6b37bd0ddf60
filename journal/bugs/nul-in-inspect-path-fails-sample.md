# A NUL in a path took an Inspect sample's score away

**Found by** a lead of the independent test of clients.

**How it showed.** A tool that gave such a path to `read_file` or `write_file` ended its sample with an error, so a model could void its own 0.

**Cause.** The host's refusal came through as `Invalid`. Inspect tells the model only of a `ValueError` that says `embedded null byte`.

**Fix.** The provider raises that.

**Test.** `test_a_nul_in_a_path_is_a_tools_error` in `scenarios/test_inspect_scores.py`.

**Cost.** None.
