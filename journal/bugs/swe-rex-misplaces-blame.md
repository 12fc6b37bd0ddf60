# SWE-ReX's adapter misplaces the blame in three ways

**Found by** the second independent test of the clients.

**How it showed.** An agent's `pkill python` gave `forklog.NotFound`, and so voided its 0. With the servers frozen, `is_alive` said no and nothing raised. After a token had been refused once, calls raised aiohttp's error and nothing else.

**Cause.** The adapter took any new error of the port for forklog's, even that nothing listens. It did not watch `is_alive`, which swallows every exception. And it ignored an error that had closed the port between two calls.

**Fix.** `NotFound` is left to the check that follows, which finds a session that has gone. The error of a port that has closed always counts. A negative `is_alive` is checked like a failed call, and like a time limit that has run out.

**Test.** `test_forklog_is_blamed_for_its_own_failures_and_no_others` in `scenarios/adapters/test_swe_rex.py`.
