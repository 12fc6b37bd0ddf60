# An empty entrypoint or build target fails a task

**Found by** the independent comparison with Docker's specifications.

**How it showed.** A task with `ENTRYPOINT [""]`, or with an empty `target` in its Compose file, had no score.

**Cause.** Docker and Compose take both for none, and the adapter passed them on.

**Fix.** They count as none, as does an empty `dockerfile`. A `~` in a build's context is expanded.

**Test.** `test_empty_settings_count_as_none`.
