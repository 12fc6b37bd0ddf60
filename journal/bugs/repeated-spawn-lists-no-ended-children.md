# A repeated `spawn` lists no children once all their leases have ended

**Found by** the independent test that followed the manual as a trainer.

**How it showed.** A trainer that came back after its `ttl` got `Fenced`, with the children named only in the hint.

**Cause.** The server answers a repeat with the list only while one of its leases lives.

**Fix.** A repeated spawn always lists its children. The refusal was shared with `resume`, which now makes it by itself. So does `fork --resume`, since a script would take an empty path for a mount.

**Cost.** A program that took `fenced` to mean that every child had ended must look at `ended`.

**Test.** `test_a_spawn_can_be_repeated_after_every_child_has_paused`. The end of `a_repeated_spawn_gives_the_mounts_that_last_and_marks_the_others` had demanded the bug.
