# The preset merged dpkg's database by line

**Found by** the independent test of merges.

**How it showed.** Two forks of a Debian image each installed one of two packages that exclude each other. `merge --preset code` exited 0, and dpkg showed both as installed. The manual promises a conflict.

**Cause.** The preset implies `--lines`, and a file in no repository has no attributes that forbid it. dpkg sorts its list, so two installs seldom touch the same lines.

**Fix.** In an image, the preset merges by line only inside repositories. A list of places such as `/var/lib` would have no end: `/etc/passwd` would merge two users with one number.

**Test.** `test_in_an_image_the_preset_merges_lines_only_in_work_trees` in `scenarios/merges/test_merged_units.py`.

**Cost.** Two edits of one source file in an image's `/app` now conflict if that is no repository. `--lines` beside the preset merges them as before.
