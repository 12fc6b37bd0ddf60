# Python's `import_dir` left out a file that moved

**Found by** the independent test of the clients as users have them.

**How it showed.** A file was renamed into a directory that had already been sent. The import succeeded, and the base had it under neither name.

**Cause.** [The fix for the command line](known-kb34-import-of-a-changing-directory.md) missed Python, which lists each directory as it comes to it.

**Fix.** Each directory is listed again before the archive's end is sent, and other names fail the import.

**Test.** `test_an_import_does_not_miss_a_file_that_moves` in `scenarios/clients/test_python_transfers.py`.

**Cost.** A second listing.
