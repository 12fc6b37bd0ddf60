# A merge gave a database the other side's log

**Found by** the review of [the same fault in scratch directories](preset-mixes-scratch-files.md).

**How it showed.** One fork's program was killed, so its change lay only in `app.db-wal`. The other closed its database, so its change lay only in `app.db`. No path conflicted, and SQLite then applied the log to the wrong database. In an image's `/tmp`, `--preset code` also kept the target's control file of a directory such as PostgreSQL's, and brought the source's tables.

**Cause.** The unit of a merge was the path, and the unit of a database is several.

**Fix.** The rule is that a merge never mixes a unit unasked. A file with its logs is a unit everywhere: after the other rules, it must be as one side has it, or it is a conflict. A directory right inside a scratch directory is a unit where the preset would settle a conflict in it. This replaced the case for SQLite in scratch directories, and the threshold of 256 conflicts.

| option | why not |
|---|---|
| Know databases by their first bytes | Every changed file would be fetched, and each engine would need a case. |
| Join any two names of which one starts the other | `main` and `main.c` would conflict. |
| Know directories by `PG_VERSION`, `CURRENT` and so on | It is a list with no end. An engine that both sides ran has rewritten its control file, which conflicts already. |
| Count an empty log, or `-shm` | A fork that only read the database would conflict with one that wrote. |

**Cost.** Three more lookups in the target for each changed file. A result in `/tmp/out` now stays behind if another file there conflicts. The answer says so, and `--take-source` brings it.

**Tests.** `scenarios/merges/test_merged_databases.py`.
