# In an image, root had two spellings, and one of them depended on the host

**Found by** the independent test of operators' tools.

**How it showed.** Root edited a file with `sed -i` and undid that. `diff` listed it, a sibling's edit of it was a conflict, and `--take-source '*'` reverted that edit with exit 0. On a host with `--owner 1000:1000`, what user 1000 made in an image was root's on any other host.

**Cause.** A mount stores no id for what belongs to its owner, and an image's layers store 0 for root. Merges and diffs compared the stored forms. And only an owner that the caller named was refused for an image, while the host's own default applied.

**Fix.** An image's mount stores every id as its number. For the sessions that existed, comparisons in 0.7 took 0 and no id for the same, which [hid a `chown`](upgrade-gives-users-files-to-root.md).

**A wrong first try.** Making root the owner of every image's mount [gave users' old files to root](upgrade-gives-users-files-to-root.md).

**Test.** `scenarios/merges/test_owners_in_images.py`.

**Cost.** None is left.
