# `cat`, `diff` and `export` gave up on a slow store

**Found by** a review of [the fix that caused it](reader-waits-for-stuck-save.md).

**How it showed.** With reads that took 4 s and `--timeout 3`, they failed. 9e01e68 waited.

**Cause.** A bare session was made exact by listing its top, which reads the tree within the timeout.

**Fix.** It is made exact by opening it, which reads no file.

**Test.** `test_readers_outlast_their_timeout_on_a_slow_store` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** None.
