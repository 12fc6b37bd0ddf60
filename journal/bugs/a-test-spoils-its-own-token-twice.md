# A test spoiled its own token a second time

**Found by** a run of the whole suite.

**How it showed.** `test_a_build_that_gives_its_name_is_never_denied[python]` passed its check of the build, and was then `denied` in the listing that follows.

**Cause.** It is inferred from the traceback. The test's proxy overwrites a file of the token at every write of the log that has the name. The test wrote the good token back, and listed through that file, so a later write or a hedged copy could spoil it again.

**Fix.** The listing no longer reads that file. Every assertion is as it was.

**Test.** The same.

**Cost.** None.
