# An import gave files that never were together

**Found by** a tester of operators' tools.

**How it showed.** A writer filled `data` and only then wrote `done`. The import exited 0 with the new `done` beside the old `data`, if `data` had been empty or both were written through mappings.

**Cause.** A file with no data was never looked at after the scan. And each file was read twice in a row, which says nothing about two files.

**Fix.** The scan's second look takes in files with no data. The second reading is now one pass over all files, which begins when the first has ended. That also replaced the separate ways for small and large files. At first the names were still checked only at the scan's end, and a tester got a new store without the file that had been made before it. They are now checked again between the two readings, so that both checks show one moment.

**Test.** `test_an_import_notices_that_an_empty_file_was_filled` and `test_an_import_notices_what_came_before_a_store`.

**Cost.** Each small file is opened once more and hashed twice more. A tree that is larger than memory is read from its disk twice.
