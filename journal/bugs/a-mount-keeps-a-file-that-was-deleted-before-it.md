# A mount keeps the space of a file that was deleted before it began

**Found by** a tester of 0.8.

**How it showed.** A session saved 200 MiB, removed the file, paused and resumed. Five rounds of `trim` and `gc` then freed none of it.

**Cause,** by reading. A new lease holds the head's root and tail as they are, with every file that the tail removes. A pause's save stores no new root, and the next lease counts its garbage from zero.

**Open.** No fix has been tried. A closing save could store a root once its garbage has reached the limit. To cover takeovers, a lease could count what its inherited tail removes.

**Test.** `test_a_mount_keeps_no_file_that_was_deleted_before_it` is an expected failure.
