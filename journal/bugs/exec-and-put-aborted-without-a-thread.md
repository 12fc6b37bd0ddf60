# `exec` and `put` aborted if they could start no thread

**Found by** a tester of 0.8.

**How it showed.** They died of SIGABRT with no JSON, which a shell cannot tell from a command that has aborted.

**Cause.** `std::thread::spawn` and tokio's `spawn_blocking` panic.

**Fix.** Both start their threads before they call a server, and are `unavailable` if they cannot.

**Test.** `test_a_call_reports_that_it_has_no_thread`.

**Cost.** An `exec` that prints nothing starts a thread too.
