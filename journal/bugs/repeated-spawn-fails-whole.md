# A repeated `spawn` failed whole once one child had ended

**Found by** the review of the design, against the manual's promise that a repeat returns the same mounts.

**How it showed.** One of three children was paused. The repeat of the key was `fenced`, so a trainer that had lost the first answer could not find the other two mounts, which stayed held.

**Cause.** An answer has a host and a path for each child, and neither is stored once a lease has ended.

**Fix.** Such a child keeps its place, its lease and its position, and is marked `ended`. Its host is `-` and its path is `/dev/null/LEASE`, at which every call fails. So a client that does not know the mark is where it would be had the lease ended just after the answer. An empty path would have meant the working directory to Python. A repeat is still `fenced` once every child has ended.

If the repeat itself finds that a host has lost a child, it commits that end and says `unavailable`, and the client's next copy gets the answer.

**Tests.** `test_a_spawn_can_be_repeated_after_a_child_has_paused` in `scenarios/clients/test_trainer_recovery.py`, and `a_repeated_spawn_gives_the_mounts_that_last_and_marks_the_others` in `crates/control/server/tests/sessions/keys.rs`, which replaces a test that demanded the bug.

**Cost.** The answer has one more optional field.
