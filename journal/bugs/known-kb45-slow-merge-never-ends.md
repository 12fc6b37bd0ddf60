# A merge that outlasted `--timeout` never applied

**Found by** the independent test of merges. It had been a stated limit.

**How it showed.** A merge of lines in 300 files on a slow store was dropped at each try, although it was making progress.

**Cause.** The client saw only silence, and a server stops work whose caller has left.

**Fix.** The server counts the chunks that merges into a session read, cached ones too, and `unsaved` gives the count. If it rose during the first try, the client makes a second with no deadline, and gives that up once the count has stood still for a timeout. A merge that fails and starts again would raise the count for ever, so only two restarts are allowed for.

**What was rejected.** Treating a merge like `gc`, which waits while any small read gets through: a merge that cannot read its packs would then wait for the server's patience, and not the caller's. Keeping the work for a while after its caller has left: work would no longer be bounded by callers.

**A wrong guess.** Reads were first counted as they began. A merge asks for all its files at once, so the count then stood still for half a minute.

**Tests.** `test_a_slow_merge_outlasts_the_timeout` and `test_a_merge_that_cannot_read_ends_soon_after_its_timeout` in `scenarios/merges/test_merge_limits.py`, each for both clients.

**Cost.** The first try's work is lost, but for what it cached. A merge that gets stuck can take three timeouts to fail, since its first reads count as progress. The last upload of a merge is not counted.
