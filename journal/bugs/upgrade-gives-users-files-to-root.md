# An upgrade gave a user's files to root

**Found by** the independent test of operators' tools. It was a regression of the fix to [root's two spellings](root-has-two-spellings-in-an-image.md), and was never released.

**How it showed.** Every host had `--owner 1000:1000`, and a task ran as user 1000 under 0.6. After the upgrade its files were root's, a set-user-id one among them, and it could not write to them.

**Cause.** A mount of 0.6 stored no id for its owner's files. The fix made root the owner of every image's mount, and so changed what those stored files mean. We had written that down as what was left, and took it for a matter of mixed clusters. It hit exactly those whose hosts all agree.

**Fix.** That is undone. A missing id means the host's owner, as it always did. A mount of an image now stores every id as its number, so nothing new depends on the host.

**Tests.** `scenarios/merges/test_owners_in_images.py`, one of them on a store that 0.6.0 wrote.

**What is left.** Merges and diffs take a missing id in an image for root's. So for a file that such a host saved under 0.6, they miss a `chown` to root, and take a rewrite with the same bytes for a change of owner. The independent test of this fix showed both, and 0.6 had neither. The store does not say who that host's owner was. Going back to 0.6's way would bring back root's false conflicts on every cluster, so the fix stays. `test_a_merge_keeps_a_chown_to_root_of_an_old_file` is an expected failure.

**Cost.** A look-up in the tree for each id of a file that the mount's owner makes.
