# Merges among peers took seconds

**Found by** a tester of 0.8.

**How it showed.** Four forks exchanged one-line files and wrote to zones. Their 75th merge took 1.7 s of a server's CPU.

**Cause.** Each peer's list of what stayed behind doubles the classes of paths, and a merge searched 4,096 classes before it knew which its paths were in.

**Fix.** It searches 64 ahead. Past that it compares the two sides directly, as it did past 4,096, and searches only the classes that paths need.

**Test.** `test_merges_among_peers_stay_cheap`. With six peers, a debug build's worst merge took 0.02 s of CPU in the first round, 0.15 s in the third and 0.30 s in the eighth. It still grows with the history.

**Cost.** Past that bound, both sides' different renames of an excluded file can merge as two new files, if only an ancestor in the middle has it. That used to begin at 4,096 classes.
