# A download of a busy database was torn

**Found by** the independent test of the adapters.

**How it showed.** A daemon made a transaction every 10 ms in an SQLite database in WAL mode, and a Harbor trial downloaded its
directory. About 1 copy in 100 was corrupt or had half a transaction, so a separate verifier could fail a right solution. No
`export` was torn.

**Cause.** A download read the live mount. Each file was one version, but the log and the database were read at different times,
and a checkpoint could come between them. `docker cp` has the same fault, and the manual warned of it.

**Fix.** `_pack_live` reads the directory twice, and compares names, metadata and contents. If the readings are equal, they show
what the directory held between them. Otherwise the download saves the workspace and reads that position.

| option | why not |
|---|---|
| always read a saved position | The save uploads all that the agent has written anywhere, [to get a few logs](download-spends-the-tasks-time-on-a-save.md). |
| list twice, and compare sizes and times | A write to a mapped page moves neither at once, and a program can set a time back. |
| a count of changes, kept by the host | It would be cheaper, but must also take in mapped pages, and a busy file outside the directory would force a save. |

**Cost.** A quiet directory is read twice, the second time from the host's cache. One with a log that is still growing now takes a save.
A file that is changed and changed back between its two readings, with its time, goes unnoticed.

**Tests.** `test_a_directory_that_changes_comes_as_it_was_at_one_moment` in `scenarios/adapters/test_live_downloads.py`.
