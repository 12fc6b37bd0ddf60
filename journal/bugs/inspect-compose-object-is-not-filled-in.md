# A `ComposeConfig` kept its `${VARIABLES}`

**Found by** a later independent test of clients.

**How it showed.** Commands got `${LEVEL}` and `a$$b` as written.

**Cause.** Only files were filled in, but Inspect writes an object to a file for Compose.

**Fix.** An object takes the same way as a file.

**Cost.** None.

**Test.** `test_values_are_those_that_compose_prints` in `scenarios/adapters/test_inspect_scores.py`.
