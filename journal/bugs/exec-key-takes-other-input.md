# A key with another input gives the first outcome

**Found by** the independent test of clients.

**How it showed.** `echo 2 | forklog exec --key q -- cat` printed the first call's `1`.

**Cause.** Only input inside the `exec` call is in its fingerprint, and the shim takes bytes below its count for a repeat.

**Still open.** No fix was built. Python could send a digest, but the command line learns its input only as it streams, and by then has printed the first output.

**Test.** `test_a_key_with_another_input_is_refused` in `scenarios/commands/test_later_calls.py` is an expected failure.
