# Later writes end an advancing `sync` as `unavailable`

**Found by** a review of the fix that shows progress within a pack.

**How it showed.** With 24 MiB behind a link of 1 MB/s, a `sync` began, and 64 MiB more were written. It ended `unavailable` after 40 s, although packs kept arriving.

**Cause.** By reading, a caller counts progress only until as many bytes have gone as were unsaved at its first look, so that a busy writer cannot hold it for ever. But its save may start after the later writes, and then includes them.

**Fix.** The caller's save begins at the latest when the one under way ends, which moves the session's position. So the caller measures the backlog once more at the first look that shows a new position. That happens only once, so a busy writer still cannot hold it.

**Test.** `test_later_writes_fail_no_sync` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** One more call at each look, which only a slow save causes.

**What is left.** The test failed once in a whole run on a machine with a load of about 80: the `sync` gave up after 30 s. Eight runs by themselves passed, four of them on 0.6. The cause is not known. One guess is that packs of the later writes took the link before the first save's last one. The caller counts no progress past its first backlog until the position moves.
