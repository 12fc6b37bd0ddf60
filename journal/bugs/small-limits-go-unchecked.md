# A build's key and a waiting call's age were not checked

**Found by** the independent test of stress and bad input.

**How it showed.** `build` took a key of 5,000 bytes. A call with `since_ms` 0 made the status say that it had waited 57 years.

**Cause.** Nothing looked at either.

**Fix.** The key has the limits of any other. A call counts as waiting since its session was made, at the earliest.

**What was rejected.** Refusing an earlier time. It comes from a server's clock, which may be behind that of the server which made the session.

**Test.** `test_a_repeated_request_gets_the_first_outcome_and_moves_nothing` in `scenarios/builds/test_names.py`, and `scenarios/sessions/test_claimed_waits.py`.

**Cost.** None.
