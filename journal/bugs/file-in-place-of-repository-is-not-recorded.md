# A scratch file that stayed behind was in no record

**Found by** the independent test of the core, with seeded merges.

**How it showed.** Both sides put a file in place of a scratch directory that held a repository. The source's stayed behind, `left_behind` was empty, and merging back overwrote it.

**Cause.** A path is recorded only if nothing below it merged, and the repository's removal counted as merged.

**Fix.** A path at which the source has a file is always recorded.

**What is left.** The same seeded merges have rare stories in which the note's glob does not bring all of a directory, after a repository or a renamed file was in it. [They were narrowed down later](notes-glob-does-not-bring-all.md).

**Test.** `test_a_file_in_place_of_a_repository_is_listed_as_left_behind` in `scenarios/merges/test_merged_units.py`.

**Cost.** None.
