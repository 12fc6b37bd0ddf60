# A task's own time limit counts the store's latency

**Found by** the independent test of the clients. It came back with [making the adapters' `fsync` wait](adapters-lose-fsynced-write.md).

**How it showed.** A verifier ran 40 saves under `timeout 8`, each upload took 0.7 s, and a right solution got 0.

**Cause.** `timeout` runs by the kernel's clock, and each `fsync` is a trip to the store.

**No fix is possible.** Take a program that makes *n* writes, each followed by `fsync`, under a limit of its own of *T*, on a store that needs *L* for a write.

1. By the first promise, a write whose `fsync` has returned outlives its host, and the store is all that outlives a host. The next write is not made before that return, so no two share a trip. The program takes at least *nL*, which passes *T* for some *n*.
2. So the score is right only if the task's clocks leave that time out, or if the trial has no score.
3. The clocks cannot be stopped. A time namespace has offsets that are fixed once it has a process, and none for `CLOCK_REALTIME`. A frozen cgroup's timers run on. To rewrite every timer's calls, and to take the vDSO away, would slow every program, and still miss a deadline that is kept by `rdtsc` or by a peer on the network.
4. To withhold the score, the adapter would have to know that a limit ran out. It sees only an exit code, which is the same for a wrong solution. So it would have to withhold every low score that followed many saves, and a wrong solution could then void its 0 by calling `fsync`.

That leaves the promise itself, which only the user may waive: `fsync=background`.

**Test.** `test_a_tasks_own_limit_is_not_charged_for_fsync` in `scenarios/adapters/test_waits_for_forklog.py`, an expected failure.

**How it ended.** The adapters seal their sessions, whose `fsync` does not wait. The test is a plain one.
