# A move woke a paused sandbox, and its deadline deleted it

**Found by** a tester of 0.8.

**How it showed.** `pause()` returned true during a drain. The move, or its queued resume, then went ahead: 3 of 20 to 9 of 17 sandboxes were deleted at their old timeouts.

**Cause.** The resume had no condition, and the note of the pause counted only for the old lease.

**Fix.** [The state machine](../a-sandboxs-life.md) writes the pause on condition of the epoch, and resumes on condition of the phase.

**Test.** `test_a_pause_withdraws_a_move_that_waits_in_the_queue`, and the search of all interleavings.

**Cost.** None beyond the machine's.
