# Nothing holds a session between a move's two commits

**Found by** the tester of [the new moves](../moves-decided-by-the-cluster.md), which brought it.

**How it showed.** In a drain, waiting resumes took 8 of 24 live sessions, whose trials were fenced. A `delete` without force removed 9 and 14 of 24, with their files. In release 0.8 it removed none.

**Cause.** A move releases its lease in one commit and grants the next in another.

**Fix.** The leader counts a session as held for as long as a move's call is running. That is in its memory, so if it dies between the two commits, the session is free until the call is repeated. A row with a deadline would close that too, and was not tried.

**Test.** `test_a_session_is_held_all_through_its_move`.

**Cost.** One entry in a map for each move.
