# Files that a runtime refuses give `internal`

**Found by** the independent test of clients.

**How it showed.** An agent appended a line of 100 KB to `/etc/passwd`, and the `restore` of its checkpoint voided the trial. A loop of links at `/etc/hosts`, or a file at `/sys`, did the like.

**Cause.** `check_root` lists some roots that cannot start, and any other failure of the runtime is `internal`.

**Still open.** No fix was built. A longer list would leave the next such file. The runtime should start on a root of forklog's own, and never read the workspace's.

**Test.** `test_a_root_that_a_command_has_broken_is_no_internal_error` in `scenarios/commands/test_container_files.py` is an expected failure.
