# A Compose variable with no value stayed unset

**Found by** a later independent test of clients.

**How it showed.** `environment: [SAMPLE_METADATA_FLAG]` gave nothing, and the sample was scored.

**Cause.** Only this process's environment was looked at.

**Fix.** One set of variables serves the file, such names, and the reader of [inspect-misreads-env-file](inspect-misreads-env-file.md).

**Cost.** None.

**Test.** `test_values_are_those_that_compose_prints` in `scenarios/adapters/test_inspect_scores.py`.
