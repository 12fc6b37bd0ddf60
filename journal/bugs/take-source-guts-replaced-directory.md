# `--take-source` brought one file of a directory's ten

**Found by** the independent test of the core.

**How it showed.** The source edited one file of a cache or of `node_modules`. The target put a symlink in that directory's place. `--preset code --take-source /DIR` exited 0, and the directory had only the edited file. In a second case the target had removed a cache that held a git clone, and the directory came without the clone.

**Cause.** To replace a directory, the merge lists what the target changed in it. That listing took a path's kind from the target alone, so it never entered a directory that had become a file. In the second case, a repository's files are no part of a scratch directory, since both sides' work there should merge. The exception for a repository that one side lacks had been written for the source only.

**Fix.** The listing looks at a path as each kind that it has had. The exception holds for whichever side loses the directory.

**Test.** `test_a_directory_that_is_asked_for_comes_with_all_that_the_target_removed`, and the last row of `test_a_scratch_directory_stays_behind_whole_and_comes_whole`, in `scenarios/merges/test_merged_units.py`.

**Cost.** A target that has replaced an ignored directory by a symlink now counts as having changed ignored files, so the source's stay behind.
