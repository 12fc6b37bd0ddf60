# A killed front holds up a job that its command has left running

**Found by** a tester of 0.9.

**How it showed.** A front was killed during `job & sleep 3`. The job then stood still for 30 s, and a command that waited for it through another front was scored.

**Cause.** By reading, a shim reports a reader's silence only while the command's first process lives.

**Open.** It could report that for late output too, or wait for no silent reader after the exit. Neither was tried.

**Test.** None yet.
