# In an image, root had two spellings, and one of them depended on the host

**Found by** the independent test of operators' tools.

**How it showed.** Root edited a file with `sed -i` and undid that. `diff` listed it, a sibling's edit of it was a conflict, and `--take-source '*'` reverted that edit with exit 0. On a host with `--owner 1000:1000`, what user 1000 made in an image was root's on any other host.

**Cause.** A mount stores no id for what belongs to its owner, and an image's layers store 0 for root. Merges and diffs compared the stored forms. And only an owner that the caller named was refused for an image, while the host's own default applied.

**Fix.** An image's mount has root for its owner on every host. Comparisons in an image take 0 and no id for the same. To store numbers in new mounts would have left the sessions that exist as they were, so nothing stored changes.

**What is left.** What a host with another owner has already saved cannot be told from root's files.

**Test.** `scenarios/merges/test_owners_in_images.py`.

**Cost.** One more look-up in the tree for each of root's files that is compared, and for a mount on a host whose owner is not root.
