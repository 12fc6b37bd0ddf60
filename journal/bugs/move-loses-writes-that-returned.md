# A move dropped writes that had returned

**Found by** a tester of 0.8.

**How it showed.** A program appended lines and callers sent puts during six moves, with no fault. About 100 that had succeeded were in no heir.

**Cause.** `roll-back` had the holder make an ordinary save, and left the mount open through the rehearsal and the commit.

**Fix.** A move saves, rehearses, pauses its lease and only then acquires. See [the design](../moves-decided-by-the-cluster.md).

**Test.** `every_write_that_returned_is_in_the_heir` and `a_repeat_finishes_a_move_whose_leader_has_died`, in `sim/moves`.

**Cost.** One or two more commits for each move.
