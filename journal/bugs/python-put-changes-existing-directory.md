# Python's `put` gave its mode to an existing directory

**Found by** a later independent test of clients.

**How it showed.** A private directory that was put to `/tmp` could lock the image's user out.

**Cause.** Only the command line looked whether the top directory was there.

**Fix.** Python looks in the same way, and leaves the finding with the host under the call's key, so that a repeat agrees. Like the command line, it takes a symlink to a directory for one, and the directory that replaces it is then 755.

**Cost.** Two more calls for each directory that is put.

**Test.** `test_put_keeps_the_mode_of_an_existing_directory` in `scenarios/clients/test_python_transfers.py`.
