# A stuck server keeps its shards for 15 s

**Found by** a review of the manual, which read that figure in architecture.md as an exception to the failover of 3 s, and added it to the promise.

**Cause.** [Pings have a thread of their own](../coming-back-under-load.md), since busy servers used to drop each other. So a server whose other threads have stopped still answers them.

**Why that cost is necessary.** For its first 3 s, a stuck server shows just what an overloaded one does: a new task has not run. Moving the shards that soon would bring back the overloaded servers that drop each other. We have not measured whether a limit between 3 and 15 s would do.

**Fix.** The promise has its old words again, and no code changed. It names a server that is killed or cut off, and a frozen one stops its pings too. 0.6 had the same 15 s. We know of no fault that stops only those threads, so there is no test.
