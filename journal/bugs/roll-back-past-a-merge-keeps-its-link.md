# A roll-back past a merge kept the merge in its session's ancestry

**Found by** a tester of 0.8.

**How it showed.** After `roll-back --same-session` to a position before a merge, the same merge exited 0 and brought nothing. A merge back then deleted the source's work.

**Cause.** The roll-back's record takes the old files, but follows the head in the graph. To a merge that is a deliberate deletion of all that the source had brought.

**Fix.** Such a roll-back is `invalid`, and changes nothing. A new session starts from the checkpoint, and so has the right ancestry. Taking the links back was not tried: later positions and their forks still need them, and a session's positions are one line.

**Test.** `no_roll_back_makes_a_session_forget_a_merges_files_and_remember_the_merge`, in `sim/moves`.

**Cost.** One scan of links. A session that 0.8 has rolled back so stays as it is.
