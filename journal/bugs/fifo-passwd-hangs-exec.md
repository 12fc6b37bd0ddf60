# A FIFO at `/etc/group` hung every later `exec`

**Found by** the independent test of clients.

**How it showed.** In every fork, `exec --time-limit 2` was still waiting after 45 s.

**Cause.** runc opens that file and `/etc/passwd` as it starts the init, and nothing bounded the start.

**Fix.** The shim refuses such a root by name, and one with a directory where a file must be mounted. [The start is bounded](exec-outlasts-time-limit.md) too.

**Test.** `test_a_file_that_a_runtime_cannot_use_is_named` in `scenarios/commands/test_command_starts.py`.

**Cost.** None.

**Options that lost, and what is left.** A line of over 64 KiB in `/etc/passwd` is still `internal`.
