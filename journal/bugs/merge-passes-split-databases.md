# Later passes of a merge split a database from its log

**Found by** the independent test of merges.

**How it showed.** Each of these merges exited 0, but for the last.

| the sides | the result |
|---|---|
| The source moved `staging.db` over `app.db` and committed to its log. The target edited `staging.db`. `--keep-target '*'` | The target's database with the source's log, which SQLite called malformed |
| 100 rows lay in the log at the fork. The source changed the database's mode, and the target closed it. `--take-source '*'` | No rows |
| The database was named `trade-journal`. One side changed it, and the other its log | Malformed, with no policy at all |
| The source made the branches `storage` and `storage-wal`. `--preset code --keep-target '*'` | Both branches gone, and their commits without a name |
| Git ignored the log, and `--take-source app.db` brought it | The answer said that it had stayed behind |
| Both sides' commits lay only in the log. `--take-source app.db` | A conflict, although the glob should decide |

**Cause.** One pass both looked for databases and settled them, and six passes could change rows after it. It looked for logs only in the target, took a name for either a database or a log, and did not know git's files. The list of what stayed behind was kept beside the rows, and no later pass updated it.

**Fix.** The table now adds a database's other files, from both sides, whenever it adds a row, so no pass can meet half of one. The side that a glob chooses is stored in the row, and a database's files share it. `units.rs` runs the policy's passes, and a unit's rows record the side that it was given to. After the last pass it reads the rows afresh, and makes a conflict of whatever is split. `left_behind` comes from those final rows.

The same check found one more way in: with `--exclude '*.db'`, the source's commits came by the log. That is now a conflict.

**What would not do.** Passing over all that lies in a git directory would cure the branches, but tools keep SQLite databases there too. The first fix passed over every file for which git has a rule, and its independent test then mixed a database in `.git/logs`. Only refs and their logs are passed over. Sharing a glob among a database's files before every pass would let `--take-source app.db` remove the target's ignored log when the source had only touched the database. So it is shared early only if the source changed one of them.

**A wrong guess.** A fast-forward seemed to need no check, since it ends as the source has it. But that is just what an excluded database must not do, and the new test showed it.

**Tests.** `scenarios/merges/test_merged_units.py` has each case. `scenarios/merges/test_random_units.py` drives SQLite, git and scratch directories from seeds, under ten policies for each pair of forks. 0.6.0 fails five of its six seeds, and the fix passed 60 (`MERGE_SEEDS=60`).

**Cost.** Three more lookups for each changed file, in the source, and six in a fast-forward that has a policy. Their time was not measured. A rename into a work tree's ignored files is no longer undone if those files come from the side that made it.
