# Stores that lose writes passed the check at start

**Found by** the project's own notes.

**How it showed.** The manual listed several kinds of bucket that lose writes and that no check sees. A bucket whose replies announced an expiry date for every object was accepted.

**Cause.** Nothing read that header, and nothing recorded how far a log had come.

**Fix.** A server does not start if the store says that its trial objects will expire. S3 documents the header `x-amz-expiration` for this, and that directory buckets put only `NotImplemented` in it. A replica or a partial restore whose log is behind the rest [stays closed](known-kb1-newest-slots-lost.md), and nodes on different replicas [fail their proof](host-left-on-old-bucket.md) unless the copy arrives at once.

**A second fix.** A rule that came later, or covered only `packs/` or `log/`, went unseen. A pack or a slot whose reply has an expiry date now counts as not stored, and so does the read by which its writer would find it there after all. The save waits as in an outage, and the node logs why. Other reads pass, but a review found that a rule on the log stops reads of sessions too, as any outage of writes does, until it is removed.

**What is left.** What was stored before the rule is saved only by removing the rule in time. A node cannot see a rule that the store does not announce, a whole store that went back to one instant, or writes that two regions both accept.

**Tests.** `test_a_bucket_that_expires_objects_is_refused` in `scenarios/stores/test_other_stores.py`, and `test_no_save_is_confirmed_that_the_store_will_expire` in `scenarios/stores/test_unseen_mistakes.py`, both with a proxy that adds the header. No real store with such a rule was tried.

**Cost.** A cluster whose bucket has such a rule no longer starts, or stops saving, until the rule is kept off its prefix, however distant the date.

**A store that went back whole is a limit.** Take two histories. In one, the cluster stops, is copied and starts. In the other it stops, is copied, runs, stops, gets the copy back and starts. A server keeps nothing on disk, so at that last start it has the same flags, credentials and stored bytes in both. It must serve in the first, and so it serves in the second. The second is also the documented way to restore a backup.

A witness would have to lie outside the store. A local cluster's directory could keep a mark of its last stop, and that would have passed the old test, but it does nothing for a deployed cluster. Hosts cannot serve as witnesses, since their disks may be wiped at any time. Neither was built.

`test_a_store_that_went_back_whole_is_a_restored_backup` in `scenarios/stores/test_unseen_mistakes.py` asserts what does hold. The cluster serves exactly the earlier state, through a host that still has its cache too, and passes `check`.

**A rule that is not announced is a limit too.** Until it deletes its first object, such a store gives every read and write the answer that a sound one does. A node must confirm saves on the sound one. It could ask for the bucket's rules, but that takes rights over the whole bucket, and would not show a script that deletes.

**So are two regions that both take writes.** Each gives its own nodes the answers of a sound store, until a copy from the other arrives. Nodes that meet fail their proof. Those that are cut off from each other see just what they would if the others had died, and must then carry on.
