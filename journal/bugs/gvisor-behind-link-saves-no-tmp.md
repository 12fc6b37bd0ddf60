# gVisor under another file name lost writes

**Found by** the independent test of clients.

**How it showed.** With `runsc` a link to a versioned file, a synced file in `/tmp` was in no session, and commands read stale files.

**Cause.** The host told the kind of runtime by its file's real name, and so gave gVisor none of what it needs.

**Fix.** It asks the program for its `--version`.

**Test.** `test_gvisor_is_known_under_any_name` in `scenarios/commands/test_command_starts.py`.

**Cost.** One more run of the program at the host's start.
