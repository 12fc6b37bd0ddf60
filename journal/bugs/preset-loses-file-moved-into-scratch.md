# A file that the source moved into a scratch directory was under neither name

**Found by** the independent test of the core.

**How it showed.** The source moved `/srv/data` into `/tmp/out`, where both sides wrote a log. The merge removed the old name and left the new one behind. A move among ignored files did the same.

**Cause.** A rename is two rows, and leaving one behind did nothing to the other.

**Fix.** Once the units are decided, an inode that stayed behind and has no name in the result gets its old one back.

**What the first plan got wrong.** It undid every such move. But `mv old.py /tmp/trash` is how many agents delete, and git would merge that as a deletion. So tracked files still go, unless their whole repository was moved.

**A fix that made a new bug.** It decided for each name. Its independent test set a database's directory aside and made a new one, and the old files came back among the new. Now one name that is filled again keeps its whole directory as the source has it. A symlink in the old place counts as part of the move.

**Test.** `test_a_move_is_undone_whole_or_not_at_all`, `test_a_move_among_ignored_files_deletes_only_what_git_can_bring_back`, and a row of `test_a_scratch_directory_costs_no_other_work_however_often_it_merges`, in `scenarios/merges/test_merged_units.py`.

**Cost.** If a later merge brings the directory, the file has both names. A record of what stayed behind cannot cover the old one.
