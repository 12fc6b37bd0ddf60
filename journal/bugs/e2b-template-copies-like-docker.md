# A template's copy followed Docker, and not E2B

**Found by** a tester of 0.8 and a tester of the fixes for 0.9.

**How it showed.** A mode of 644 went to the directories on the way. A relative target went to `/home/USER`, wherever the home was. A symlink could not be copied by its name. `force_upload` was acknowledged and dropped.

**Cause.** `copy` became a plain `COPY`, and an upload under a name that existed counted as done.

**Fix.** `COPY --e2b-user` follows E2B's `copy_script.sh` in those three points. Running such a script would have cost a container and a second copy for each step. An upload takes the name from the base that has it.

**Test.** `test_e2b_template_copies.py` and `test_a_template_copies_a_symlink`.

**Cost.** Templates' copies miss the cache once.
