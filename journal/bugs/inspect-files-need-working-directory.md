# Inspect's `read_file` needed the working directory

**Found by** the independent test of clients.

**How it showed.** Once the agent had removed that, reading an absolute path raised `Invalid`.

**Cause.** The commands that move files ran in it.

**Fix.** They run in `/`, with absolute paths, as in Inspect's Docker provider.

**Cost.** None.

**Test.** `test_read_file_needs_no_working_directory` in `scenarios/adapters/test_inspect_sandboxes.py`.
