# Nothing holds a session between a move's two commits

**Found by** the tester of [the new moves](../moves-decided-by-the-cluster.md), which brought it.

**How it showed.** In a drain, waiting resumes took 8 of 24 live sessions, whose trials were fenced. A `delete` without force removed 9 and 14 of 24, with their files. In release 0.8 it removed none.

**Cause,** by reading. A move releases its lease in one commit and grants the next in another.

**Open.** No fix has been tried. The session could count as held while its move is under way.

**Test.** `test_a_session_is_held_all_through_its_move` is an expected failure.
