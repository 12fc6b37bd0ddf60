# The twins' last tree was small by chance

**Found by** a run of the whole suite.

**How it showed.** `test_generations_agree_through_kills_and_evictions` ended with 43 names, and demands over 50. Every comparison had agreed.

**Cause.** A storm kills four programs at random moments, so no seed repeats it, and they remove whole directories. In 36 other generations the tree had 248 to 3,480 names. The demand is there so that the test cannot pass on an empty tree. It could not tell chance from a loss during the storm, and nothing else looked for one.

**What failed.** Our first fix added generations until any one was large. A reader refused it, since a small tree was then never questioned.

**Fix.** Each generation writes a file below `kept`, for which the storm has no name, and all of those must come through each storm unchanged. The test ends only after an overlay that is the sixth generation or later has left over 50 other names, and fails if eleven generations have not. So whenever the old test passed, the new one makes the same comparisons and more.

**Test.** It fails if a kept file is cut short after a storm, and if no tree is large enough. It passes when made to go on for eight generations.

**Cost.** One more command in each generation.
