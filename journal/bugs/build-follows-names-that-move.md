# A build followed names that moved under it

**Found by** the independent test of builds.

**How it showed.** Two stages `FROM lib` got two versions of it. A build that started again after a failover copied the files of another job, which had moved the context's name.

**Cause.** Each use, and each run, read the name again.

**Fix.** The build's record has the id of its context, and of each image from its first use, under the name's shortest spelling. If that base has been deleted, the build is `not_found`.

**Test.** `test_a_build_follows_no_name_that_moves_even_if_it_restarts` in `scenarios/builds/test_names.py`.

**Cost.** None, since an image's id goes with the next commit.
