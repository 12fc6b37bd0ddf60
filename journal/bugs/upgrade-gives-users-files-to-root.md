# An upgrade gave a user's files to root

**Found by** the independent test of operators' tools. It was a regression of the fix to [root's two spellings](root-has-two-spellings-in-an-image.md), and was never released.

**How it showed.** Every host had `--owner 1000:1000`, and a task ran as user 1000 under 0.6. After the upgrade its files were root's, a set-user-id one among them, and it could not write to them.

**Cause.** A mount of 0.6 stored no id for its owner's files. The fix made root the owner of every image's mount, and so changed what those stored files mean. We had written that down as what was left, and took it for a matter of mixed clusters. It hit exactly those whose hosts all agree.

**Fix.** That is undone. A missing id means the host's owner, as it always did. A mount of an image now stores every id as its number, so nothing new depends on the host.

**Tests.** `scenarios/merges/test_owners_in_images.py`, one of them on a store that 0.6.0 wrote.

**What that left.** Merges and diffs took a missing id in an image for root's. So for a file that such a host saved under 0.6, they missed a `chown` to root. The independent test of this fix showed that.

**The second fix, in 0.8.** They compare the stored ids again. No comparison can be exact: a host of root and a host of user 1000 stored the same bytes for their owners' files, and a later 0 is a change of owner only after the second. So one of the two must be misread, and a change that is seen can at worst be refused, while one that is missed is lost. It is also a true change, since the file no longer follows its mount's owner. We had feared root's false conflicts on every cluster, but imports and mounts now store every number, so they can only meet a file that 0.6 saved. `test_a_merge_keeps_a_chown_to_root_of_an_old_file` and the test after it have both cases.

**Cost.** A look-up in the tree for each id of a file that the mount's owner makes.
