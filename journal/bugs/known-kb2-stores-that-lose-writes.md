# Stores that lose writes passed the check at start

**Found by** the project's own notes.

**How it showed.** The manual listed several kinds of bucket that lose writes and that no check sees. A bucket whose replies announced an expiry date for every object was accepted.

**Cause.** Nothing read that header, and nothing recorded how far a log had come.

**Fix.** A server does not start if the store says that its trial objects will expire. S3 documents the header `x-amz-expiration` for this, and that directory buckets put only `NotImplemented` in it. A replica or a partial restore whose log is behind the rest [stays closed](known-kb1-newest-slots-lost.md), and nodes on different replicas [fail their proof](host-left-on-old-bucket.md) unless the copy arrives at once.

**What is left.** A node cannot see a rule that covers only `packs/` or `log/`, or is added later, until objects are gone. Nor can it see a whole store that went back to one instant, or writes that two regions both accept.

**Test.** `test_a_bucket_that_expires_objects_is_refused` in `scenarios/test_other_stores.py`, with a proxy that adds the header. No real store with such a rule was tried.

**Cost.** A cluster whose bucket has such a rule no longer starts until the rule is kept off its prefix.

**What is left** has two expected failures in `scenarios/test_unseen_mistakes.py`. In `test_a_store_that_went_back_whole_serves_no_old_file`, a stopped cluster gets an earlier copy of its prefix, and serves the earlier file. In `test_no_save_is_confirmed_that_the_store_will_expire`, a proxy announces a date for a pack, and its save is confirmed. Refusing such a write was not tried: it would stop a running cluster for a rule of any length, and save nothing that was already stored.
