# A roll-back took the labels and limits of a mere fork

**Found by** a tester of 0.9.

**How it showed.** A session forked a scout before it had saved anything, and then rolled back to the scout's checkpoint. The new session had the scout's labels, so `delete --label role=scout` took it.

**Cause.** A restarted trainer names its first lease and a checkpoint of that session's heir, whose labels are the newer ones. Nothing marked an heir, so any fork of the session's start passed for one. [The last fix](roll-back-takes-another-spawns-labels.md) had left this.

**Fix.** A roll-back stores which session the new one replaces, and the first in that line. Only those count. An heir that 0.8 made has no such row, so the named lease's own session is the model, as the manual says.

**Test.** `a_new_session_takes_the_labels_of_an_heir_and_never_those_of_a_mere_fork`, in `sim/moves`.

**Cost.** One row for each new session that a roll-back makes.
