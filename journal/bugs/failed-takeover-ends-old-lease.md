# A takeover that failed had ended the old lease

**Found by** the manual, which admitted it.

**How it showed.** `resume --takeover --host H` with `H` frozen exited 5. The old holder was fenced all the same, and its unsaved writes were gone. After a first fix the same happened if `H` answered and could not mount, as at its limit on processes or with no mount directory.

**Cause.** The commit that fences came before the first call to the new host. The first fix sent a call that showed only that the host was alive.

**Fix.** A resume of a session that has a holder, live or lapsed, first has the chosen host rehearse. It takes each step of a mount that needs no lease: it checks its run, that it is not draining, stopping or upgrading, and the owner, lists a sandbox, and makes a hidden mount. The real mount takes that one if it comes within 2 s. Up to three hosts are tried.

**What failed.** The first version gave up on any host after 1.2 s, and dropped its call. A review showed that a slower host could then never take over. A named host is now waited for, up to 10 s, and a call that is given up still teaches the server how slow hosts are.

**What was rejected.** Mounting under the new epoch first, and committing only then. If that commit failed, the epoch would be given out again, perhaps to the same host at a later position, and the host would answer with the mount that it already had.

**What is left.** A host can die or break after its rehearsal. No order of steps closes that. The new mount must start from the last position that the old holder can ever save, so it can be given out only after the fence, and its host can die between any last sign of life and that commit. One that dies just after a takeover has succeeded loses the same writes. Holding the old lease's saves back, mounting, and only then fencing would turn this failure into that one, and save no write.

**A lead that was wrong.** A new host that cannot list the store was thought to pass its rehearsal and then fail. With every listing refused, the takeover and a save under it succeeded, since a host lists nothing. So did a takeover to a host that was cut off from the store.

**Tests.** `a_takeover_for_a_host_that_does_not_answer_ends_no_lease`, `a_takeover_passes_over_a_dead_host_in_one_call` and `a_takeover_for_a_host_that_cannot_mount_ends_no_lease` in `crates/control/server/tests/sessions/endings.rs`, `test_a_failed_takeover_leaves_the_old_lease` in `scenarios/sessions/test_ended_leases.py`, and `test_a_takeover_for_a_host_that_cannot_mount_leaves_the_old_lease` in `scenarios/sessions/test_unfinished_resumes.py`. What is left is a stated limit, which `test_a_takeover_whose_host_dies_in_its_commit_loses_nothing_synced` there asserts.

**Cost.** One round trip to the new host, and the making of a mount, which used to overlap the commit. The session is locked meanwhile, so a silent host holds up the old holder's saves for about a second at each try, or a few if it is named.
