# A refused move passed for the exit code 126

**Found by** a tester of 0.8.

**How it showed.** No host fitted a lost session. Every later command seemed to exit with 126, and was scored.

**Cause.** The move's `Invalid` was raised to each later call, and the adapters take that kind for a fault in the arguments.

**Fix.** The failure of a needed move is `Fenced`, with the refusal as its cause.

**Test.** `test_a_refused_move_passes_for_no_exit_code`.

**Cost.** None.
