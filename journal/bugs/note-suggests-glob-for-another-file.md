# A merge's note suggested a glob that removed another file

**Found by** the independent test of merges.

**How it showed.** The source made a directory `workspace`, and its ignored `run.log` stayed behind. The note said `--take-source '/workspace/run.log'`. That left the file behind again, and removed the target's own `run.log` at the top.

**Cause.** A glob may name files as programs see them, so a merge takes the fixed path off its start. The note wrote the path as it is. A path through a directory that is named like a lease had the same fault.

**Fix.** The note's glob is made beside the code that reads globs, and asks it. It doubles a start that would be taken off, and puts a backslash before a name like a lease's.

**Test.** `test_the_notes_glob_names_what_stayed_behind` in `scenarios/merges/test_merged_units.py`.

**Cost.** A merge that leaves something behind reads the base's fixed path.
