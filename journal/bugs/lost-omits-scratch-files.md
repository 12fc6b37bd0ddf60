# `lost` omitted files of zones

**Found by** a tester of 0.8, and in its second form by the law about pulls.

**How it showed.** A merge removed the target's files from `/tmp` and `~/.cache`, as the rules say, and `lost` was empty. Nor did it list a zone's file whose place a symlink or a directory took.

**Cause.** `lost_paths` listed a scratch file only if `--take-source` removed it, and only names that ended empty.

**Fix.** It lists every file of a zone that goes without another of its kind in its place. The law's seed 1412 then showed that a fast-forward still listed none.

**Test.** `removed_scratch_files_are_listed_as_lost`, `test_lost_lists_a_removed_scratch_file`, and seed 8435 of the law.

**Cost.** More merges have a note.
