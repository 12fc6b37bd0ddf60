# Python's `get` to a descriptor replaced the file behind it

**Found by** the third independent test of clients.

**How it showed.** With its output redirected to a file, a program got a file to `/dev/stdout`. All that it printed afterwards went to a deleted file.

**Cause.** The client followed the links of `/proc` and renamed over what they named. The command line did not.

**Fix.** A name whose links lead through `/proc` is written in place.

**Test.** `test_get_writes_to_a_descriptor_in_place` in `scenarios/clients/test_python_transfers.py`.

**Cost.** As with a pipe, such a destination has the earlier pieces if the `get` fails.
