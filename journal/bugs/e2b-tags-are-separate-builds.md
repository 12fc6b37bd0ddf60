# A template's tags were separate builds

**Found by** a tester of 0.8.

**How it showed.** The tags of one build got different files, a failed build moved a tag, and an earlier, slower build took a name back from a later one.

**Cause.** The front began a build for each name once the one before had ended. Each read `FROM` anew, and to the cluster each was the latest.

**Fix.** `build` takes `more_names`, and gives all in one commit, with the locks of all their holders taken in one order. The front answers the start of a build only once the cluster has heard of it.

**Test.** `test_one_build_gives_all_its_tags_the_same_files_or_gives_none` and `test_an_earlier_build_takes_no_name_from_a_later_one`.

**Cost.** None. It saves a build for each tag.
