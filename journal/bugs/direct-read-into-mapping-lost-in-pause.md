# A direct read into a mapping succeeded in a pause, and was not saved (a limit)

**Found by** the independent review of the core.

**How it showed.** A program filled its mapping of a mount by `O_DIRECT` reads of a local file. In 9 of 40 pauses, the last read that had succeeded was not in the session.

**Cause.** The read pins the page. A pause writes it back and takes it from the file, which the kernel does to a pinned page too. The device then fills a page that belongs to no file.

**What failed.** A pause would have to unmap a page, and drop it only once it is not pinned. We tried the two calls that spare a pinned page, from a script, 2,000 times each with a write-back before every try.

| The page was gone after | idle program | program that reads in a loop |
|---|---|---|
| `posix_fadvise` with `DONTNEED` | never, since it is mapped | never |
| `process_madvise` with `PAGEOUT` | always | never |

So a pause that waited for the second would not end beside the very program that shows the bug. While the page is cached, that can pin it again without asking the host.

**Why no fix is possible.** The one call by which a FUSE server can take a mapped page away is `invalidate_inode_pages2`. In `mm/truncate.c`, `invalidate_complete_folio2` says that it "ignores the folio's refcount", and a pin is such a reference. The kernel tells the server of neither the pin nor its end. The bytes are not synced, so no promise covers them: an `msync` after the read fails.

**Test.** `test_a_pause_waits_for_no_direct_read_and_nothing_vouches_for_it` in `scenarios/mounts/test_pinned_pages.py` shows that failure, and that the session has the old bytes. It holds the read up in the mount of a frozen host.
