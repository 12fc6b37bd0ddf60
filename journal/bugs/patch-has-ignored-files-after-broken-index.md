# A damaged index put ignored files into a patch

**Found by** the independent test of the manual.

**How it showed.** An agent's `sed -i` over the whole repository also damaged `.git/index`. `diff -p` then gave the ignored `.env` and `out.o` as new files, although nobody had changed them.

**Cause.** Patches share the code by which a merge asks git's status. That takes every path for tracked if the index cannot be read, which is the safe guess only for a merge.

**Fix.** A patch that needs such an index is refused, with the index's name. `git add -A` fails there too. Using the first tree's index would have been a guess, which drops what the agent added with `git add -f`.

**Test.** `scenarios/merges/test_patch_of_broken_index.py`.

**Cost.** An index of over 64 MiB is not read either, so its repository now gives no patch.
