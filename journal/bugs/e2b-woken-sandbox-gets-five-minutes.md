# A sandbox that a request woke got only five minutes

**Found by** a tester of 0.8.

**How it showed.** One that was made with an hour was paused 300 s after `auto_resume`, under its commands.

**Cause.** The front did not keep the first timeout, which E2B uses (`calculateAutoResumeTimeout`).

**Fix.** It is kept with the sandbox. Those that 0.8 made still get 300 s.

**Test.** `test_a_woken_sandbox_gets_the_timeout_that_it_was_made_with`.

**Cost.** None.
