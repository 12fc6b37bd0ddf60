# A failed write undoes the stores in its page (open)

**Found by** reading Linux 6.1. It had never been shown.

**How it showed.** A program stores to a mapped page, a `write` to that page is refused or killed, and a `read` follows. The store is gone from the mount and from the fork. Linux 6.12 does it too, which we had not known. 7.3 does not.

**Cause.** `fuse_send_write_pages` marks the pages of a failed or short write as not up to date, even dirty ones. The `read` fills them from the workspace.

**What failed.** For a refusal, we had the pages written back and dropped before the answer. The write keeps its last page locked if that was unread, and dropping it would deadlock, so the host asked with `mmap` and `mincore`. That froze the whole host in both runs: `munmap` writes back the file with the process's memory locked, and the threads that would answer need that lock. The new test also still failed on both old kernels. It was removed. Asking from a process of its own is left to try.

**What is left.** A killed write cannot be mended from outside the kernel. Its request is taken back unread, so the first that the host hears is the `READ`, which holds the page's lock. The page cannot be written back then, `NOTIFY_RETRIEVE` skips it, and failing the `READ` would fail honest readers after every kill.

**Test.** `test_a_failed_write_undoes_no_store` in `scenarios/test_old_kernels.py` is the expected failure, for both endings.
