# A program that had once opened a file missed the time of another's mapped write

**Found by** the independent test of mounts.

**How it showed.** A program opened a file for reading and writing, and closed it. Its `stat` then missed 19 of 20 writes that another program made through a mapping.

**Cause.** Every thread that had opened the file was answered at once, [to keep databases fast](known-store-leaves-mtime.md).

**Fix.** Such a thread is excused only from its own process's mappings. If another process has opened the file too, the host looks at that one's. An opener that has ended still does not count for it, or one finished `sqlite3` would cost a server a write-back in its queries from then on.

**Test.** `test_a_past_opener_sees_the_time_of_a_mapped_write` in `scenarios/mounts/test_shared_files.py`.

**Cost.** When two processes have one file open for writing, each `fstat` that reaches the host reads the other's list of mappings.
