# A move that got no answer was never finished

**Found by** a tester of 0.8.

**How it showed.** After an outage in a needed move, each call raised the same `Unavailable` for ever. If a drained workspace's new host had just died, each was `held`.

**Cause.** Only a move of the workspace's own choice was kept for another try, and only the cause `rolled_back` showed that one had committed.

**Fix.** Every move without an answer is kept with its key, and the next call takes it up. That call's error has the call's own key.

**Test.** `test_a_needed_move_that_got_no_answer_is_taken_up_again`, `test_a_paused_workspace_outlives_the_host_that_it_was_to_move_to`.

**Cost.** None.
