# A save of many names holds a sealed container's network

**Found by** a tester of 0.9.

**How it showed.** On FUSE, with a store of 4 MB/s, a program made 200,000 empty files. Its sync returned at once, and its next request timed out after 2 s, with a score.

**Cause.** A sync call waits for its save only if over 6 MiB of data are unsent. The names were 12 MB, and do not count.

**Open.** Changed metadata could count too. That was not tried.

**Test.** None. On a loaded machine the background saves could keep up with the program, and a strict test would then pass by chance.
