# A test's own `timeout` turned a 0 into an error

**Found by** the independent test of the clients. No release had it.

**How it showed.** A scorer ran `timeout 10 /solution`, which the agent had not made executable. `exec` raised `PermissionError`, so the sample had no score.

**Cause.** Any refusal in the words of `timeout` was taken for that of the adapter's wrapper.

**Fix.** As in Docker's provider, it counts only if the wrapper was used, and names the caller's own program.

**Test.** `test_what_a_commands_own_timeout_cannot_run_is_its_outcome` in `scenarios/adapters/test_inspects_timeouts.py`.
