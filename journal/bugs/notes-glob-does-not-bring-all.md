# The note's glob did not always bring what stayed behind

**Found by** the seeded merges of the independent test of the core. We narrowed it down with about 600 more of those that left something behind, and 300 seeds of `scenarios/merges/test_random_units.py`.

| story | what the glob did | now |
|---|---|---|
| The target had put a file in place of `~/.cache` | It named a path below that file, and the merge was refused | The note names the file |
| The target had worked in a repository inside the directory | It brought all of the source's changes, and spared that work | The manual says so. The checker's law was too strict |
| The target had renamed the file over a database, and written to its log | It undid the rename, which split that database, and the merge was refused | **Open** |

The first fix named any file in the way. Its independent test followed such a note, and lost a tracked file with its uncommitted edit. Now only a scratch file outside any repository is named, and below another the glob still gives a conflict.

The last row is seed 131, and the only one of the 300 that failed. The suite runs the first six. The glob that settles it would name the other database too, and so discard rows that only the target has, which no note should suggest. Keeping the new name would change what `--take-source` does about renames. So it refuses.

Two more stories had other globs in their first merge, and a side that removed the repository. In one the target kept its directory's mode. In the other a glob for one path removed nothing from a directory that the source had removed, as the manual says. Neither was pursued.

**Tests.** `scenarios/merges/test_suggested_globs.py` has the three rows, the last as an expected failure.

**Cost.** None.
