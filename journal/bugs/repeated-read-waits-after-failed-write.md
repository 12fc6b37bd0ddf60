# On Linux 6.1, a read after a failed write waited for many seconds

**Found by** [a flaky test](../flaky-tests.md), which once gave up after 200 s.

**How it showed.** A page had stores, a `write` to it failed, and a program read it, again after each `EINTR`. With the reader at a real-time priority on one processor, three runs took 11, 13 and 13 refusals of 1.2 s each.

**Cause.** [The host refuses such a read](known-kb8-failed-write-undoes-stores.md) once its write-back has waited a second for the page. The program's next read took the page's lock first, and the host spent another second on finding out the same.

**Fix.** While that write-back still waits, a read at the same place is refused after 10 ms. In nine of ten runs the reader got 12 or 16 refusals, of which only the first took a second. In the tenth it got none.

**What is left.** The first second stays, since only waiting tells a dirty page from a slow write-back.

**Test.** `test_a_read_after_a_failed_write_waits_only_once` in `scenarios/mounts/test_old_kernels.py`.

**Cost.** None.
