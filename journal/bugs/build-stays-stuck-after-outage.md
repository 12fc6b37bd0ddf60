# A build stayed stuck after an outage

**Found by** the independent test of builds.

**How it showed.** After an outage of 130 s, the waiting build did nothing for its whole `--timeout`. A team that was at its limit for as long met the same.

**Cause.** The step spent its four tries on timeouts. The `unavailable` was kept as the outcome, and the client took each repeat of it for a passing one.

**Fix.** A build repeats whatever is unavailable, and one outage costs a step one try. Until it gets on again its callers hear the error, so their timeouts bound the wait, and it ends a minute after they leave. Four lost hosts give `interrupted`, which is final. A `RUN` waits in the queue.

**What was rejected.** Forgetting the build, so that the next call starts it again. Its first answers would reset the caller's timeout, and a registry that is down would then hold the caller for ever.

**A fault of the first fix.** A stalled build still gave its events, and each repeat of a pull makes one. That reset the timeout in the same way. Reading the code again found it, and `test_a_callers_timeout_ends_its_wait_for_a_registry` shows it.

**Test.** `test_a_step_waits_in_the_queue` and `test_a_build_says_what_is_unavailable_and_goes_on_when_it_is_back` in `scenarios/builds/test_troubles.py`.

**Cost.** None.
