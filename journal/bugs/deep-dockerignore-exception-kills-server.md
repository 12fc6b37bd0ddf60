# A deep exception in `.dockerignore` used up a server's memory

**Found by** the independent test of stress and bad input.

**How it showed.** A dry run with one `!` line of 4,000 names killed the server.

**Cause.** Each directory on the way to an exception got a pattern of its own, before any was counted.

**Fix.** The matcher's own state now says whether an exception may match below. Patterns are bounded at 64 KiB before they are read.

**Test.** `test_too_much_is_refused_with_its_line` in `scenarios/builds/test_bounds.py`.

**Cost.** None.
