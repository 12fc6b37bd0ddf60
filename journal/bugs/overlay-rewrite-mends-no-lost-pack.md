# On an overlay, writing a file again did not mend it after a lost pack

**Found by** a tester of 0.8.

**How it showed.** It was known by reading, and the test reproduced it. The store had lost a file's pack, a program wrote the same bytes again, and the pause succeeded with a file that could not be read.

**Cause.** A cut saves only what differs from the old bytes, which it knew by their hashes or had from the host's cache.

**Fix.** If a file has a new mtime and no new bytes, the cut reads one chunk of each of its packs from the store. If that fails, the same save reads the file again and stores it whole. Checking every edited file was rejected, since it would add a round trip to each save of a database or a log. So a rewrite that also changes the file still mends only the pages that differ, and a damaged chunk in a pack that is otherwise sound goes unnoticed.

**Test.** `test_a_rewrite_with_the_same_bytes_is_stored` in `scenarios/overlay/test_lost_packs.py`.

**Cost.** A save in which a stored file was only touched takes one more round trip to the store.
