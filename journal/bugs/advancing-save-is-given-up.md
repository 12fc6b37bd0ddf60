# Calls gave up on a save that was advancing

**Found by** the third independent test of clients.

**How it showed.** With 50 MiB unsaved behind 1 MB/s, Python's `read`, `ls` and `diff`, and the commands `ls` and `export`, failed after 30 s. Python's `sync` failed after 35.

**Cause.** Those reads were plain calls, although a bare session is saved first. And Python wanted progress every 5 s, while packs that share a link ended up to 16 s apart.

**Fix.** The two commands wait as `cat` does. In Python one helper serves every call that waits for a save or a merge. It watches from the start, and allows the whole timeout between two signs of progress.

**What is left.** Progress is counted in whole packs, so a timeout that is shorter than one pack's upload still ends the call. That has an expected failure in the same file.

**Test.** `test_readers_wait_for_a_save_that_advances` in `scenarios/test_slow_stores.py`.

**Cost.** A Python call whose holder has a backlog and uploads nothing fails after 1.2 timeouts and 5 s, where it was one and 5 s.
