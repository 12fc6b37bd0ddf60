# A summary of what stayed behind brought back a deleted scratch file

**Found by** the independent test of merges.

**How it showed.** A checkpoint added `/tmp/override.json`. One fork deleted it, and was merged while over 64 ignored files stayed behind, `coverage.json` among them. Merging a sibling that had never touched the file brought it back.

**Cause.** The link recorded `*.json`, and such a glob covered every scratch path. That was true while scratch files never merged, and nobody changed it when they began to. It is [an earlier bug](preset-resurrects-deleted-file.md) in another place.

**Fix.** Only ignored files are summed up by their endings. Any other path that stays behind is recorded by its name, and only such a name covers a scratch path. A new link ends with a second empty item, which says so. A link of 0.6 keeps its meaning, since its `*.json` may well stand for a scratch file.

**Test.** `test_an_ending_that_stayed_behind_brings_back_no_scratch_file` in `scenarios/merges/test_merge_records.py`.

**Cost.** Conflicting files right in `/tmp` now count toward [the record's limit](preset-refuses-many-conflicts-in-tmp.md) even if they share an ending.
