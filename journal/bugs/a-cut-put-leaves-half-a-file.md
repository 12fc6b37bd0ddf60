# A cut `put` left half a file, and `put --tar` lost times

**Found by** a tester of 0.8.

**How it showed.** A fork during a `put` kept a `.forklog-put-` file for good. An archive that listed its directories ahead of their files gave them the present time.

**Cause.** A draft had a name from its start. A directory was dated when the archive first left it.

**Fix.** A draft is made with `O_TMPFILE`, and linked when it is whole. A dated directory is entered again, and dated again, if the archive comes back to it.

**Not mended.** Linux cannot link over a name, and [watchers need a rename](a-put-escapes-watchers.md), so a file has a draft's name between two calls, when it is whole. An overlay has no `O_TMPFILE` before Linux 6.10.

**Cost.** A watcher sees a new file as `IN_CREATE`, and no longer as `IN_MOVED_TO`.

**Tests.** `scenarios/transfers/test_put_leftovers.py`.
