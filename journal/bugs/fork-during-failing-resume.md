# While a resume was failing, a bare fork lacked a finished write

**Found by** the independent test of histories. It was the one breach that its recorder met by itself, in 299,503 calls.

**How it showed.** A host was killed with unsaved writes, so its session was `held`. Somebody resumed it on a frozen host. For the eight seconds that this took to fail, a fork of the bare session succeeded with the old files. Afterwards it was `held` again.

**Cause.** Having a holder was taken for having been resumed, but a lease that has not reached its host may yet be withdrawn. There was a second way in: a fork whose flush was overtaken by a takeover looked at the session again, found a new holder, and went on.

**Fix.** The leader knows which of its grants no host has mounted yet. If the lease before such a one lost its writes, the call waits for the outcome, for 2 s at a time. A host that fails to mount [no longer releases](release-without-a-save.md) the lease.

**A wrong first try.** Answering `held` at once was safe, but the simulation refused it in two seeds: a fork that merely ran beside a healthy takeover was turned away.

**What cannot be fixed.** A new leader takes a mount that the host has for a resume, even if its caller never heard the path. Take two runs in which the server dies after the host has mounted: in one its answer has just left, and in the other it has not. The store and the host are the same in both. In the first the caller has its mount, and a fork must not be `held`. So it is not in the second either. A commit between the mount and the answer only moves the gap. An unanswered call may have applied, and this one has. So this is a [limit](../../docs/limits.md#leases) of the bare session. A caller that needs a lease's writes can [name the lease](../forks-of-a-lease.md), which no resume affects, and `test_an_unanswered_resume_lets_no_fork_of_a_lease_skip_its_writes` holds that.

**Tests.** `a_session_that_lost_writes_stays_held_while_a_resume_is_being_tried` and `a_fork_that_a_failing_takeover_overtakes_is_held` in `crates/control/server/tests/sessions/endings.rs`.

**Cost.** A fork beside a takeover waits for that takeover's mount.
