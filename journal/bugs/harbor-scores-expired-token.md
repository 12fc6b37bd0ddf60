# An expired token was scored

**Found by** the independent test of clients.

**How it showed.** The agent's command was denied, the verifier ran with the new token, and the valid reward was 0.

**Cause.** `Denied` was not in the list of forklog's own errors.

**Fix.** The list is gone: see [harbor-scores-steps-before-host-died](harbor-scores-steps-before-host-died.md).

**Cost.** None.

**Test.** `test_an_expired_token_is_not_scored` in `scenarios/adapters/test_harbor_scores.py`.
