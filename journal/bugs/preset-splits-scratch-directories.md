# The preset gutted and mixed scratch directories

**Found by** the independent test of merges.

**How it showed.** A directory in an image's `/tmp` should stay behind whole if anything in it conflicts. All of these exited 0.

- The source removed `/tmp/store`, and the target added a file to it. The target kept one file of four, and the answer said that it had kept the directory.
- With `--keep-target '*'`, the target kept its SQLite index and lost a blob that the index names.
- A text index was merged by line, and named a blob that the source had deleted.
- The `--take-source` that the note suggested gave the source's control file beside the target's tables.

**Cause.** The pass asked which rows were still conflicts when its turn came. Merging by line and the rule for databases had settled some before, and an addition to a removed directory became a conflict only later. A path that `--take-source` named was only taken out of the rule, and so merged by itself.

**Fix.** A directory is contested if anything in it is a conflict, an orphan, part of a mixed database, or merged by line. It then goes to one side. If `--take-source` names it, the target's changes in it get rows and are undone. [The last check](merge-passes-split-databases.md) refuses it if any later pass splits it.

**What the first fix got wrong.** Its independent test found these.

| mistake | harm | now |
|---|---|---|
| Anything that the policy had decided contested the directory, ignored files too | One `.pyc` on each side left the source's edits behind, and with `--take-source '*'` wiped the target's | Only conflicts do |
| So did the new name of a rename that was undone | The name was recorded as left behind, and the next merge brought it | The rename is just undone |
| A replaced directory lost what the target had moved into it | A file of both sides was under neither name | It gets its old name back |
| A repository in the directory always merged by itself, as in 0.6 | The source's removal gutted it, and a second merge removed the rest | One that the source removed stays with the directory |

Looking for the last mistake elsewhere found that a `--take-source` for one file of a removed directory also let a second merge remove the rest. Such a file now stays with its directory.

**What was weighed.** For ignored files, `--take-source '*.txt'` also removes the matching files that only the target has. Doing so here would let one conflict in `/tmp/out` remove the target's results, so the target's changes are undone only in a directory that the glob names.

**Tests.** `test_a_scratch_directory_stays_behind_whole_and_comes_whole` in `scenarios/merges/test_merged_units.py`, and the seeded test beside it. Two rows of `in_an_image_the_target_wins_conflicts_in_logs_and_caches` had expected the gutted directory, and now expect the whole one.

**Cost.** More stays behind: the whole directory, where a text file in it merged by line before. With `--take-source '*'` the target loses its own files in a contested directory, and `decided` lists them.
