# Scenarios wrote their files into the clone

**Found by** a review of the repository, which had nine stray entries at its top.

**How it showed.** `large`, `link`, `log`, `one/`, `private`, `real`, `small`, `tree/` and `two/` were committed with unrelated work. They are the inputs of `test_put_keys.py` and `test_python_transfers.py`.

**Cause.** A scenario uses relative paths, since its `cluster` fixture moves it to a directory of its own. If one run of pytest names scenarios and then `python/tests`, the second suite's `cluster` replaces that fixture, and moves nothing. `--setup-plan` shows it.

**Fix.** The scenarios refuse to share a run with other tests, and the files are deleted. Moving every test to a temporary directory would have hidden the files, and left the tests on the wrong cluster.

**Test.** `test_the_scenarios_share_no_run_with_other_tests` in `scenarios/test_runs.py`.
