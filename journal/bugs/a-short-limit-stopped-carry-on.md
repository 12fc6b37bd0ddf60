# A trial with `carry_on` lost its score if a command's limit ended before its move

**Found by** a tester of 0.9.

**How it showed.** A host was killed 1 s into a command of Harbor's with `timeout_sec=5`. The trial had no score, where one with 60 s had.

**Cause.** The adapter's timer fired first, and its signals to the dead host counted as an outage.

**Fix.** When the timer fires, the adapter asks the host one question through the mover. If that ends in a move, the limit starts again with the repeated command.

**Test.** `test_a_limit_that_ends_on_a_dead_host_starts_again_with_its_command`.

**Cost.** With `carry_on`, one more call before a late command is killed.
