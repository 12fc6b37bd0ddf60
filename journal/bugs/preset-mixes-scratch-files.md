# Merging an image's scratch files damaged a database, and refused a full cache

**Found by** a review of [the change that merges those files](preset-drops-results-in-scratch-directories.md), before its release. Neither case fails in 0.5.

**How it showed.** Two forks each added a table to a SQLite database in `/tmp`. The source's program was killed, so its change lay only in `db-wal`, and the target's lay only in `db`. `merge --preset code` reported no conflict and decided no path. Afterwards the target's table was gone, and `pragma integrity_check` found an invalid page number.

Also, two forks that filled one cache with different bytes could not be merged. Each conflict took a glob in the merge's record, which holds 2,048 of them in 128 KiB. That is about 1,800 names such as Go's build cache has.

**Cause.** Each scratch path was settled by itself.

**Fix.** A database's files stay behind together if the result would have parts from both sides. A directory right inside a scratch directory stays behind whole, as one glob, if it has over 256 conflicts. The answer reports both.

**What would not do.** Taking each scratch directory from one side, as for ignored files, would cure both with one rule. But it would again drop `/tmp/result` whenever the target had written any other file in `/tmp`.

**What is left.** [A later rule](merge-mixes-database-and-log.md) replaced both cases. Thousands of conflicts right in `/tmp` can still be too many to record, and the refusal names `--exclude`.

**Tests.** `test_the_preset_gives_no_database_the_other_sides_log` and `test_the_preset_merges_images_that_both_filled_a_cache` in `scenarios/merges/test_merged_builds.py`.
