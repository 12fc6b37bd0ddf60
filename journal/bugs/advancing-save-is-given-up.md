# Calls gave up on a save that was advancing

**Found by** the third independent test of clients.

**How it showed.** With 50 MiB unsaved behind 1 MB/s, Python's `read`, `ls` and `diff`, and the commands `ls` and `export`, failed after 30 s. Python's `sync` failed after 35.

**Cause.** Those reads were plain calls, although a bare session is saved first. And Python wanted progress every 5 s, while packs that share a link ended up to 16 s apart.

**Fix.** The two commands wait as `cat` does. In Python one helper serves every call that waits for a save or a merge. It watches from the start, and allows the whole timeout between two signs of progress.

**A second fix.** Progress was counted in whole packs, so a timeout that was shorter than one pack's upload still ended the call. It now counts what the connection has taken of each pack, in its best try, so a pack that keeps failing shows none. The last piece counts only once the pack is stored, or a store that reads quickly and answers slowly would show less progress than before. `scenarios/stores/test_narrow_links.py` tests it.

**What is left.** Bytes that wait in a socket's buffer or in a proxy show nothing, and look the same to a host as a store that hangs. That is [a stated limit](buffered-packs-show-no-progress.md).

**A test that was wrong.** The slow link of the test below also carried a host's second copy of a pack in full, after the host had hung up on it. Two of those in a row left 12.2 s with no progress, against a timeout of 12, in four runs of six. It now carries each pack once.

**Test.** `test_readers_wait_for_a_save_that_advances` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** A Python call whose holder has a backlog and uploads nothing fails after 1.2 timeouts and 5 s, where it was one and 5 s.
