# `read(timeout=0)` never gave output

**Found by** the independent test of clients.

**How it showed.** Polling saw neither output nor the end.

**Cause.** `asyncio.wait` gives way even for a task that is done, and the timeout then won.

**Fix.** It does not wait for a task that is done.

**Cost.** None.

**Test.** `test_a_read_with_no_wait_gives_what_has_arrived` in `scenarios/clients/test_python_waits.py`.
