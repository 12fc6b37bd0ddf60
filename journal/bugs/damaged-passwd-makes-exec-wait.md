# A damaged `/etc/passwd` made `exec` wait for its timeout

**Found by** an independent review of [the fix for an unreadable one](unreadable-passwd-is-empty.md), which caused it.

**How it showed.** `exec` was repeated until `--timeout`, and ended `unavailable`. If only the runtime read the damaged part of `/etc/group`, it was `internal`.

**Cause.** The check for damage came only at a command's end, so a failed start was never put down to it.

**Fix.** A start that fails as `unavailable` or `internal` is `interrupted` if the workspace has met damage meanwhile.

**Test.** `test_damaged_accounts_interrupt_at_once` in `scenarios/outcomes/test_command_damage.py`.

**Cost.** None.
