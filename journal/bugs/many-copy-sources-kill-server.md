# A `COPY` with many sources used up a server's memory

**Found by** the independent test of stress and bad input.

**How it showed.** 3,000 wildcards over 500 long paths killed it at 3.6 GiB.

**Cause.** The step gave each source's reservation back, and kept its matches.

**Fix.** Each source is found when its turn comes, within the step's one reservation.

**What was rejected.** One reservation from the step's start. An `ADD` would hold it while its commands run, and while it waits for another.

**Test.** `test_all_of_a_copys_matches_count_as_work` in `scenarios/builds/test_bounds.py`.

**Cost.** None.
