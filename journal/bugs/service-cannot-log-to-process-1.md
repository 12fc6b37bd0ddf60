# A service could not log to process 1

**Found by** the independent test of clients.

**How it showed.** An entrypoint's `service > /proc/1/fd/1 &` never started, and a right solution scored 0.

**Cause.** The init is not dumpable, so that no command can use its descriptors.

**Fix.** An entrypoint [is now process 1](entrypoint-is-not-process-1.md), so that path is its own output. Where the init is process 1, the shim covers `/proc/1/fd` with three links to `/dev/null`, which is where the init's output goes.

**Option that lost,** by reasoning. A stand-in as process 1 of every container would take all orphans from their supervisors, and so out of `cpu_seconds`.

**Tests.** `test_root_can_log_to_process_1` in `scenarios/commands/test_container_files.py`, and `scenarios/commands/test_first_process.py`. The twin's list of masks now leaves out the directories of processes.

**Cost.** One more line in a container's mount table.
