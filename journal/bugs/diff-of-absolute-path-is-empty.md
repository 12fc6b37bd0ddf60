# `diff -- /workspace/src` said that nothing had changed

**Found by** a later independent test of clients.

**How it showed.** `put`, `get` and a merge's globs take a path as commands see it. `diff` printed nothing for one, and exited 0.

**Cause.** It dropped the leading slash, and a path that neither side has is no error, as in git.

**Fix.** An absolute path loses the fixed path at its start, unless the workspace is an image or has that very path. My first rule kept every path as it was if the workspace had a directory of the fixed path's name, and the review showed that a project at `/app` with its own `app/` still got an empty diff.

**Test.** `scenarios/merges/test_diff_paths.py`.

**Cost.** Two lookups for each such path.
