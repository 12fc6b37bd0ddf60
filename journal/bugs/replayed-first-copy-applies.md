# A refused call applied when its first copy was sent again

**Found by** the simulation, at seed 13 of `d0916fa`, once it had begun to send answered calls again.

**How it showed.** A `create` was told that there was no such base. The call between two servers that had carried it arrived again a second later, after the import, and made a session that nobody was given.

**Cause.** A leader recorded a refusal only for a copy whose number was above 0, since the client then says that there are others. The simulation means to replay only calls that succeeded, but a refusal that is passed on is a success to the transport.

**Fix.** Every refusal is recorded under its series, among the [answers](repeated-delete-base-takes-new-base.md), and dropped after a day. Its text is cut at 2 KiB. That place needs no session, so it also covers a call that names a session which is yet to be made. No copy's refusal was recorded for one of those. The refusal of a later copy is still written beside its session too, where a leader of 9e01e68 looks. The shims already recorded every refusal of `exec` and `put`.

**What was rejected.** Keeping first refusals with their session has no bound for one that is never deleted, and those of `create` have no session. A table of fixed size would forget a refusal at once in a collision.

**What cannot be fixed.** Take a caller that sends no `attempt`, and whose request R is refused, for example because its base is missing. The base is then imported. In one run the caller tries again, and sends R. In another it has given up, and a proxy delivers an old copy of R at that same instant. The cluster has the same state and receives the same bytes in both, so it does the same in both. It has three choices.

| it | the new try | the late copy |
|---|---|---|
| applies R | right | applies after a refusal |
| refuses R, because its key was once refused | refused for a reason that has passed, although the manual says that a refused key stays free. A program that polls `resume` until the holder is gone would wait for ever | right |
| refuses every call that has no `attempt` | no program of plain HTTP works | right |

The first harms the fewest, and its harm is bounded: the call is one that the caller did ask for, it applies at most once under its key, and a repeat tells the caller of it. A caller that needs more can send `attempt.last_refusal`, which makes the two requests differ. So this is a [limit](../../docs/limits.md#keys). A [delete by name](repeated-delete-base-takes-new-base.md) takes the third choice, since its late copy destroys something that the caller never meant.

A numbered copy that comes over a day later can apply too, for [the reason that keys end](create-applies-again-after-a-day.md).

**Tests.** `test_a_replayed_first_copy_is_refused_again` in `scenarios/sessions/test_replayed_refusals.py`, and `a_first_copy_that_is_sent_again_is_refused_for_a_day` in `crates/control/server/tests/sessions/attempts.rs`. A test in `crates/testbed/sim/tests/failover.rs` demanded that a first refusal is not recorded, and now demands that it is.

**Cost.** Each numbered call looks up one more row. Each refusal is a write to the store, where it was a read, and leaves a row for a day. A `resume --wait` makes up to ten a second.
