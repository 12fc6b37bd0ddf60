# `cluster up` gave up on a silent store before its timeout

**How it showed.** Under load, `cluster up --timeout=120` failed with "the store did not answer within 5s".

**Cause.** We took the message at its word, and looked for a request that was not retried. There was none: a silence of 7 s at six of nine points of a start did no harm, and the other three failed under a load of over 130, as if after 30 s. The 5 s are those of the last of many tries. `init` and a starting server each give up after 30 s, and `cluster up` passed that on.

**Fix.** It runs them again while they end as `unavailable`, until its own timeout.

**Test.** `scenarios/nodes/test_silence_at_a_start.py`.
