# `ls`, `cat`, `diff` and `export` waited for ever for a stuck save

**Found by** a review of [the fix that spread it](advancing-save-is-given-up.md).

**How it showed.** The store refused only packs. `ls` and `export` of a bare session were still running after 25 s with `--timeout 3`.

**Cause.** They had been made long calls, as `cat` and `diff` were. A long call ends only when the store stops answering reads.

**Fix.** All four first make a bare session an exact position, by a call that waits only while the save advances.

**Test.** `test_readers_give_up_a_save_that_is_stuck` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** One more call for each of those commands on a bare session.
