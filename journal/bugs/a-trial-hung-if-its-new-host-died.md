# A trial hung if its new host died during a move

**Found by** a tester of 0.8.

**How it showed.** Its next command neither returned nor failed.

**Cause.** The move waited for the task that follows the entrypoint, and that task waited for the move.

**Fix.** The start makes its first call itself, and only raises. The mover then gives the same files to another host, twice at most.

**Test.** `test_a_trial_moves_on_if_its_new_host_dies_during_its_start`.

**Cost.** None.
