# The preset left a result behind because it lay in `/tmp`

**How it showed.** In an image, a source wrote `/tmp/result`, which the target never touched. After `merge --preset code` the target lacked it.

**Cause.** Two forks nearly always write the same logs and caches, so the preset left all of `/tmp`, `/var/log` and the like behind, by their names.

**Fix.** Those paths merge as any others do, and the target wins only where they conflict. That includes a directory which one side removed and the other added to. The source's side of a conflict is reported, and `--take-source` still brings it.

**Cost.** A merge now brings the source's new logs and caches. It is thus more often one that brings untracked files, and dates the rest again. `--exclude` leaves them out.

**Test.** `test_the_preset_drops_no_file_of_an_image_for_its_name` in `scenarios/merges/test_merged_builds.py` was the expected failure. `in_an_image_the_target_wins_conflicts_in_logs_and_caches` in `cli/merge_code` has each kind of conflict.
