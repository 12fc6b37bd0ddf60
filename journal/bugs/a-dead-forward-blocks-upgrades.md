# A forwarded connection whose caller is dead refuses every upgrade

**Found by** the tester of [the fix that brought it](a-reload-resets-forwarded-connections.md).

**How it showed.** A caller sent more than the program read, and was killed. Seventy seconds later an upgrade in place was still refused.

**Cause,** by reading. The splice is blocked in its write to the container, so it never reads the end of the caller's side.

**Open.** No fix has been tried. It could watch for a reset while it writes, and the refusal could name the lease.

**Test.** None yet.
