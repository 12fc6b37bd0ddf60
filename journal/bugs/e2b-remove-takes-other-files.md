# files.remove took other files than E2B would

**Found by** a tester of 0.8.

**How it showed.** `link/../x` was resolved through the link. Removing `/dir/.` was refused after the directory had been emptied.

**Cause.** E2B cleans a relative path by its text (`ExpandAndResolve`), and the helper did not. It learnt of the dot only from its last `rmdir`.

**Fix.** The helper cleans such paths, and refuses a last name of `.` or `..` first.

**Test.** `test_a_path_names_the_file_that_it_would_under_e2b`.

**Cost.** None.
