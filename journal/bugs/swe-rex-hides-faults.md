# SWE-ReX shows forklog's faults as the task's

**Found by** the independent test of the clients.

**How it showed.** After a host had been frozen for 5 s, some tests gave exit code 124 and nothing was raised. A restart of the servers gave aiohttp's own error.

**Cause.** An answer could come before the probe had heard of the outage, and the cause of a broken connection was not looked at.

**Fix.** Each call asks the host for its count before it returns, and takes the forward's error for a disturbance. A host that has just been thawed counts the time by which its clock is late, since it can answer before that wakes.

**Cost.** One more call for each of SWE-ReX's.

**Test.** `test_swe_rex_raises_a_fault_under_a_command`.
