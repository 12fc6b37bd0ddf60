# A takeover that failed had ended the old lease

**Found by** the manual, which admitted it.

**How it showed.** `resume --takeover --host H` with `H` frozen exited 5. The old holder was fenced all the same, and its unsaved writes were gone.

**Cause.** The commit that fences came before the first call to the new host.

**Fix.** A resume of a session that has a holder, live or lapsed, first sends the chosen host a call that mounts nothing. That finds a host which is dead, frozen, restarted, of another release or on another store. Up to three hosts are tried. An `--owner` for an image is refused at the same point.

**What failed.** The first version gave up on any host after 1.2 s, and dropped its call. A review showed that a slower host could then never take over. A named host is now waited for, and a call that is given up still teaches the server how slow hosts are.

**What is left.** A host that answers and then cannot mount, or dies, still fails a takeover after its fence. The new mount must start from the last position that the old holder can ever save, so the fence has to come before it. A host that dies just after a takeover has succeeded loses the same writes.

**Tests.** `a_takeover_for_a_host_that_does_not_answer_ends_no_lease` and `a_takeover_passes_over_a_dead_host_in_one_call` in `crates/server/tests/sessions/endings.rs`, and `test_a_failed_takeover_leaves_the_old_lease` in `scenarios/test_ended_leases.py`.

**Cost.** One round trip to the new host. The session is locked meanwhile, so a silent host holds up the old holder's saves for about a second at each try, or a few if it is named.
