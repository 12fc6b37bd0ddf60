# A pull dropped a database's log

**Found by** a tester of 0.8.

**How it showed.** Git ignored `*.db`. A parent's row was only in SQLite's log, and its child checkpointed that and was merged into the root, where the database stayed behind. The parent's pull then removed the log with exit 0, and the row was gone.

**Cause.** The link covered the database and not its log, so the two had different ancestors.

**Fix.** A link that covers a database covers its logs. The first form of that also took in files that had come, and `a_file_that_came_keeps_its_ancestor_although_it_is_named_like_a_log` now guards against it. [The design](../merges-at-second-hand.md) has the options.

**Test.** `a_log_keeps_the_ancestor_of_a_database_that_stayed_behind`.

**Cost.** None was measured. Only names with a log's ending are looked at twice.
