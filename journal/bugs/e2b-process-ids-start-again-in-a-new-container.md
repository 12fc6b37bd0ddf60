# E2B's process ids start again in a lease's new container

**Found by** a tester of 0.9.

**How it showed.** The machine killed a sandbox's container. The next one's ids began at 8 again, and old handles killed four of eight new processes.

**Cause.** A shim chooses its first id once, from the session's record.

**Open.** It could set that for each new container, from its latest background command. That was not tried.

**Test.** None yet.
