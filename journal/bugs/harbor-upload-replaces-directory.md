# Harbor's `upload_file` replaced a directory

**Found by** the independent test of the clients as users have them.

**How it showed.** A file that was uploaded to `/app/` did not arrive in it, and a right agent had 0.

**Cause.** The target was always taken for the file's own name. `docker cp` copies into a directory.

**Fix.** The adapter looks whether the target is a directory, or ends with a slash.

**Test.** `test_a_file_goes_into_a_directory_and_the_containers_own_come_out` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** One more command for each file.
