# A batch's sources in another family shared one pin

**Found by** the independent tests of histories and of storage.

**How it showed.** With S3's latency, a merge of 64 siblings into a session of another family was `unavailable` after 30 to 90 s. And when one of two such sources conflicted, its 40 MB stayed after its family was deleted.

**Cause.** The batch held all its sources under one upload, and a pin is one row for each family and upload. So siblings rewrote that row under different locks, and any one lost race failed the whole try. The link of any one source also kept the whole row. Besides, the search for each source's ancestors fetched the links of all the earlier sources from their shards again.

**Fix.** Each source in another family has an upload of its own, which also holds its ancestors there, just as in a single merge. The links that one search fetched serve the next, until the target is held anew.

**What was rejected.** Holding a family's sources in one call would end the race, but keep the leak. Keeping fetched links for the whole call would be wrong once another merge had moved the target to a later position of one of those sessions.

**Test.** `scenarios/merges/test_batches_across_families.py`.

**Cost.** One more upload for each such source, in commits that were made anyway. Siblings no longer share the hold on their ancestor.
