# The adapters' images have a stale git index

**Found by** running Harbor on a Django task. The first `git status` of 16 forks took 3.4 to 4.3 s, against 0.7 to 0.8 s with a refreshed index.

**Cause.** The adapters never asked for a refresh. They could not simply start to: a pull with the flag refused an image that has no repository, and a build's flag covered only the images that it pulled, so a repository from `COPY` stayed stale.

**Fix.** An image may have no repository. A build with the flag ends with one more cached step, which copies the names of each work tree into a draft and runs the import's own code on that. To run the image's `git` in a last `RUN` was the other way. That would have run a repository's filters as root, changed the index's owner, and left out the hook. The adapters ask for the refresh unless `FORKLOG_REFRESH_GIT_INDEX=0`.

**Test.** `scenarios/adapters/test_refreshed_indexes.py`.
