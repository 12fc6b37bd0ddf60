# Later writes end an advancing `sync` as `unavailable`

**Found by** a review of the fix that shows progress within a pack.

**How it showed.** With 24 MiB behind a link of 1 MB/s, a `sync` began, and 64 MiB more were written. It ended `unavailable` after 40 s, although packs kept arriving.

**Cause.** By reading, a caller counts progress only until as many bytes have gone as were unsaved at its first look, so that a busy writer cannot hold it for ever. But its save may start after the later writes, and then includes them.

**The first fix** measured the backlog once more when the session's position moved, since the caller's own save begins then at the latest. Its test then failed once in a whole run: the `sync` gave up after 30 s.

**The second cause.** We logged each pack's arrival and the holder's counts in that test. Packs of the later writes were on the link beside the first save's last ones, and sometimes before them. So the count passed the first backlog about 6 s before the position moved, and the caller saw no progress meanwhile. In one of two logged runs the position moved only 4 s before the caller's third timeout, which is where the failure had been. One more pack in front was enough.

**Fix.** The caller no longer looks at the position. It counts uploads up to four times the largest backlog that it has seen: there are two saves, and each waits for what is queued as it begins and for what is being sent as it ends. A host's memory bounds the backlog, so a busy writer still cannot hold a caller for ever. Python has the same rule.

**What failed.** A proxy that held back the first pack could not force the order, since the host then sends no other. So the new tests give the client the holder's counts directly.

**Tests.** `test_later_writes_fail_no_sync` in `scenarios/outcomes/test_slow_stores.py`, `crates/client/tests/patience.rs` and `python/tests/test_progress.py`.

**Cost.** A store that refused just one pack then [kept a caller waiting for minutes](busy-writer-holds-sync-of-refused-pack.md).
