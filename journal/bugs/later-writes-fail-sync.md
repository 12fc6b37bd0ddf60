# Later writes end an advancing `sync` as `unavailable` (open)

**Found by** a review of the fix that shows progress within a pack.

**How it showed.** With 24 MiB behind a link of 1 MB/s, a `sync` began, and 64 MiB more were written. It ended `unavailable` after 40 s, although packs kept arriving.

**Cause.** By reading, a caller counts progress only until as many bytes have gone as were unsaved at its first look, so that a busy writer cannot hold it for ever. But its save may start after the later writes, and then includes them.

**Fix.** None was tried. The host would have to say how much the caller's own save still lacks.

**Test.** `test_later_writes_fail_no_sync` in `scenarios/test_slow_stores.py` is the expected failure.

**Cost.** None.
