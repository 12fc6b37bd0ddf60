# Thousands of conflicts right in `/tmp` made the preset refuse

**Found by** the independent check of the known limits.

**How it showed.** Two forks each left the same 5,000 hashed names in `/tmp`. `merge --preset code` was refused, as more than a merge can record.

**Cause.** Each name takes a glob, and the record held 2,048 of them in 128 KiB, since a later merge matched every glob against every path.

**Fix.** A later merge looks exact names up in a set, and the record holds 16,384 in 384 KiB. That leaves room for the caller's 256 KiB of globs in a row of 1 MiB. Past the limit the merge is still refused, and the hint names `--exclude`.

**What was rejected.** One glob for the directory has no bound, but would also cover the files in it that did merge, and so [bring deleted ones back](preset-resurrects-scratch-file.md).

**Test.** `test_thousands_of_conflicts_in_tmp_stay_behind_and_can_be_brought` in `scenarios/merges/test_merge_records.py`.

**Cost.** Such a merge stores its list twice, in its record and in its link. By arithmetic, a batch of over 40 sources that each fill the list passes the 32 MiB of one commit.
