# A host that stands still loses its leases to a `sync` (a stated limit)

**Found by** our own review of [the limits of leases](../limits-of-leases.md).

**How it showed.** A host was stopped for 8 s while a `sync` waited for it. The call was `fenced`, and the host dropped its unsaved writes when it woke.

**Why no fix is possible.** It would break another promise: the lease of a host that is silent lapses within 8.5 s, and a `sync` is then `fenced` with the last saved position. Until then a machine that will wake and one that was preempted send the same, which is nothing. Taking the writes later would move a position that the caller was told is the last. No code was written.

**Test.** `test_a_stalled_host_loses_only_what_was_not_synced` in `scenarios/sessions/test_ended_leases.py` asserts the limit: the call is `fenced` for good, and every synced write is there.
