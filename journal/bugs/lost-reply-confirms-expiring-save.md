# A lost reply confirmed a save that the store would expire

**Found by** a review, which left it open. The test of known bugs showed it, and that a slow reply is enough.

**How it showed.** A lifecycle rule was added to a running cluster's bucket, and the reply to a pack's write was lost or late. `sync` succeeded, and the file was gone once the rule had acted.

**Cause.** The repeat of the write was refused, since the object was there, and the writer read it back. The client failed such a read only for a path on which it had seen a write's reply with an expiry date.

**Fix.** The writer of a pack or a slot marks its read-back, and the client fails a marked read that has an expiry date. The list of paths is deleted.

**What was rejected.** A new method of `Store` would have to be passed on by ten wrappers, and one that forgot would bring the bug back in silence. The mark belongs to the task, as a request's progress does.

**Test.** `test_no_save_is_confirmed_that_the_store_will_expire` in `scenarios/stores/test_unseen_mistakes.py` now also loses the replies, for packs and for slots.

**Cost.** None.
