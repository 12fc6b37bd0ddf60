# An entrypoint starts before Harbor's directories for logs exist

**Found by** the independent test of the clients.

**How it showed.** A service that logs to `/logs/agent` never started, and a right solution got 0.

**Cause.** They were made after the entrypoint and its health check. Under Docker they are mounts.

**Fix.** `_boot` makes them first.

**Test.** `test_an_entrypoint_finds_the_directories_for_logs`.
