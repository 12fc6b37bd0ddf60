# A failed write undid the stores in its page

**Found by** reading Linux 6.1.

**How it showed.** A program stores to a mapped page, a `write` to that page is refused or killed, and a `read` follows. The store was gone from the mount and from the fork. Linux 6.12 does it too, which we had not known. 7.3 does not.

**Cause.** `fuse_send_write_pages` marks the pages of a failed or short write as not up to date, even dirty ones. The `read` fills them from the workspace.

**Fix.** The harm is done by our answer to the `READ`, so that is where it is stopped. The file is known to be stale by then, after either ending. If it is also open for writing, the host first writes back the pages that the `READ` names. The `READ` has them locked, so that call waits only if one is dirty, and none can become dirty meanwhile. After a second of waiting the `READ` fails with `EINTR`, the write-back takes the page as it is, and the next `read` has the stores.

**What failed.** For a refusal, we first had the pages written back and dropped before the answer. The write keeps its last page locked if that was unread, and dropping it would deadlock, so the host asked with `mmap` and `mincore`. That froze the whole host in both runs: `munmap` writes back the file with the process's memory locked, and the threads that would answer need that lock. The new test also still failed on both old kernels.

We then wrote that a killed write could not be mended, since failing the `READ` would fail honest readers after every kill. We had missed that the page's lock itself tells the two apart.

A host that is not root cannot open a file by its handle, and at first was left as it was. It now hears `OPEN` too, and reaches the file by its alias.

That fails for a file that it may not read, and the `READ` was then answered unchecked. Now the host flushes the whole mount instead, which needs no open file and waits for the locked page in the same way. A save had the like gap: after 5 s without a file's lock it looks at the file's pages, and took a refused `open` for proof that none was held. It now waits on for the lock, and after two minutes fails the lease, so it never confirms a save that may lack a store. No test reaches that failure.

| Option, for a file that the host may not read | Why not |
|---|---|
| Refuse the shared mapping | The host does not hear of `mmap`, and the mode can change after it. It would have to refuse `chmod 0` of any open temporary file, which test suites do. |
| Show a readable mode while the host opens the file | The kernel keeps one mode for all callers, so a program could be let in. |
| Hold a descriptor from before the `chmod` | A file can be created with such a mode. |

**What is left.** The error cannot be spared: the kernel has no answer that makes it repeat a read.

**Test.** `test_a_failed_write_undoes_no_store` in `scenarios/mounts/test_old_kernels.py`, for both endings. Both failed on 6.1 and 6.12, and now pass on both. The refusal also runs as an ordinary user. `test_a_failed_write_undoes_no_store_to_an_unreadable_file` has the modes 0200 and 0, and `test_a_save_outwaits_the_starved_truncation_of_an_unreadable_file` has the save.

**Cost.** Before Linux 6.18, each read of a file that is stale and open for writing makes a call into the mount, or waits for an upgrade that is under way. It was not timed.
