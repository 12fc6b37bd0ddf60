# A rotation by the book ended a running `exec`

**Found by** the fourth independent test of operators' tools.

**How it showed.** `exec` exited 125 with `denied` when the old key was retired, and its command ran on.

**Cause.** The command line read its token once. Only `run` read it again, before its pause.

**Fix.** Every client that takes its token from a file reads it again each second, as nodes do their credentials.

**Test.** `test_a_command_outlasts_its_token` in `scenarios/confinement/test_rotated_keys.py`.

**Cost.** None.
