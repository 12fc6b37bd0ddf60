# A program that does not stop its SWE-ReX deployment never exits

**Found by** a later independent test of the clients.

**How it showed.** It died of its own exception, and was still there 45 s later.

**Cause.** SWE-ReX's `__del__` calls `stop` as the interpreter ends, and that waited for a thread which no longer ran.

**Fix.** Such sessions are deleted under `atexit`, as mini-swe-agent's are, and `stop` then has nothing to wait for.

**Test.** `test_a_program_that_does_not_stop_its_deployment_exits_and_leaves_no_session`.
