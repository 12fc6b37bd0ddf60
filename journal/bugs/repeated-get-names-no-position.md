# A `get` on a lost lease named its last saved position only the first time

**Found by** the history checker, four times in a soak of 28 minutes.

**How it showed.** A `get` to a dead host was `fenced` with no `position`.

**Cause.** The copy of the call that ended the lease answered as a `sync` does. Any other copy found the lease ended, and gave the bare error.

**Fix.** Every call that is passed on to a mount looks the position up.

**Test.** `scenarios/sessions/test_fenced_positions.py`.

**Cost.** None.
