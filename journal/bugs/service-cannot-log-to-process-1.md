# A service cannot log to process 1

**Found by** the independent test of clients.

**How it showed.** An entrypoint's `service > /proc/1/fd/1 &` never started, and a right solution scored 0.

**Cause.** The init is not dumpable, so that no command can use its descriptors.

**Still open.** No fix was built. Process 1 would have to be another process than the one that starts commands, as in an inner PID namespace.

**Test.** `test_root_can_log_to_process_1` in `scenarios/commands/test_container_files.py` is an expected failure.
