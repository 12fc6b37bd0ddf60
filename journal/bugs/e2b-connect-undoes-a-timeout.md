# A connect wrote an old deadline over a confirmed one

**Found by** a tester of 0.8.

**How it showed.** A `connect` beside `set_timeout(3600)` left the sandbox with its old 15 s.

**Cause.** It wrote back the greater of its own deadline and one that it had read earlier. A slow waking also wrote its deadline blindly at its end.

**Fix.** [The state machine](../a-sandboxs-life.md) changes a deadline only on condition of the one that it read.

**Test.** `test_a_connect_undoes_no_timeout_that_was_confirmed_meanwhile`.

**Cost.** A call that loses the race reads again.
