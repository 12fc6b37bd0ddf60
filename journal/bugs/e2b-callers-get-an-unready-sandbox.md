# Callers got a sandbox before it was ready, and a failed connect lost it

**Found by** a tester of 0.8 and a tester of the fixes for 0.9.

**How it showed.** A second caller that woke a sandbox, or a repeated `create`, did not wait for the ready command. A `connect` whose ready command never passed left the sandbox running, and its deadline deleted it.

**Cause.** A sandbox counted as running once it had a lease. Only the first caller knew that it was not ready.

**Fix.** [The state machine](../a-sandboxs-life.md) has the phases `Starting` and `Waking`, which every caller helps to finish. A waking that nobody finishes goes back to rest.

**Test.** `test_a_second_caller_waits_until_a_woken_sandbox_is_ready`, `test_a_repeated_create_waits_until_the_sandbox_is_ready` and `test_a_waking_that_never_gets_ready_leaves_the_sandbox_paused`.

**Cost.** One more commit for each waking, and for each new sandbox that has a ready command.
