# An upload that had timed out emptied a file that was since rewritten

**Found by** a tester of 0.8.

**How it showed.** A write of 2 MB timed out at a frozen front, or while its sandbox woke. The caller wrote and synced the file again. The old upload then started, and left it empty.

**Cause.** The front opened the file at the first piece, and a closed connection shows only after the last.

**Fix.** It takes in the whole body before it enters the sandbox, in memory up to 1 MiB and then in a temporary file. Staging inside the sandbox would have doubled its writes and shown in its watches. Staging only the first megabytes would have left the same fault for larger files.

**Test.** `test_an_upload_that_its_caller_gives_up_touches_no_file`.

**Cost.** Receiving and writing no longer overlap, and a front needs room for its uploads, up to 32 GiB. A caller that leaves while the file is being written still leaves a part, as under E2B.
