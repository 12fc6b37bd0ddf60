# A removed file kept its quota for a moment

**Found by** the independent test of the core.

**How it showed.** Under a quota of 1 MiB, a program wrote a file of 700 KiB, closed and removed it, and wrote the next. 2 to 88 of 2,000 writes failed with `EDQUOT`.

**Cause.** A removed file counts until the kernel forgets it. The kernel does so only after its asynchronous release, and may send later requests first.

**Fix.** While any removed file is not yet forgotten, a change that passes the quota is tried again for up to a second. The limit on such files' memory already waits as long, for the same lag.

**Test.** `scenarios/mounts/test_quota_after_removal.py`.

**What failed.** The first fix waited anew in each change. The independent test of that fix kept one empty removed file open, as pytest does, and `cp -r` of 20 files into a full mount took 20 s to fail. A file that has outlasted one wait is now not waited for again.

**Cost.** The first `EDQUOT` after an open file was removed comes a second later. Such a file's room still comes back a moment after its close.
