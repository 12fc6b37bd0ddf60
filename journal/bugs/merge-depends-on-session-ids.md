# After a crossing, the same history merged to different files

**Found by** the third independent test of the core, whose model met it in 2 of some 160 histories.

**How it showed.** The same commands gave `rename/edit` in 8 of 12 plays and `edit/delete` in the rest. Under `--keep-target` the files then differed, with exit 0.

**Cause.** Of several ancestors, the first that gave a conflict supplied its kind and its renames. They are in the order of their ids, and a `create`'s id depends on its random key.

**Fix.** The conflict is chosen by what it says: by a fixed rank of kinds, in which renames come first, and then by the new names. The other users of the ancestors ask whether any or all of them agree. The stamp's ancestor is still the first, which changes only a time that comes from the clock anyway.

**Test.** `test_a_conflict_after_a_crossing_does_not_depend_on_ids` in `scenarios/merges/test_merge_limits.py`.

**Cost.** None.
