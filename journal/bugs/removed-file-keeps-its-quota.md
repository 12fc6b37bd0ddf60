# A removed file kept its quota for a moment

**Found by** the independent test of the core.

**How it showed.** Under a quota of 1 MiB, a program wrote a file of 700 KiB, closed and removed it, and wrote the next. 2 to 88 of 2,000 writes failed with `EDQUOT`.

**Cause.** A removed file counts until the kernel forgets it. The kernel does so only after its asynchronous release, and may send later requests first.

**Fix.** While any removed file is not yet forgotten, a change that passes the quota is tried again for up to a second. The limit on such files' memory already waits as long, for the same lag.

**Test.** `scenarios/mounts/test_quota_after_removal.py`.

**Cost.** While a program keeps a removed file open, each `EDQUOT` comes a second later.
