# A move that lost its new host lost its trial

**Seen.** Harbor ran 120 trials, 24 at a time, on six hosts with room for five leases each, while two hosts after another two were drained. One trial failed with `lease … has ended because a roll-back has replaced it`.

**Cause.** A move off a draining host does not queue, since a session with nowhere to go is better off where it is. The client took every failure of such a move to mean that nothing had changed. But the new host can be drained, or fill up, between the rehearsal and the mount. The commit has then ended the old lease, the new one is given back, and the call is queued. The next command met a lease that had been rolled back, which no rule moves.

**Fix.** After such a failure the client asks how the old lease stands, before any waiting call goes on. If it was rolled back, the same request is sent again and waits for room, as after a host's loss.

**Rejected.** Sending it again only when a later call is `fenced`. A late copy of the request may commit in the middle of that call's command, whose half would then be saved.

**Left then.** [A move that timed out, and committed later,](late-move-loses-its-trial.md) lost its trial with that same error.

**Test.** `test_a_move_whose_new_host_goes_during_its_commit_waits_for_another` drains the new host while the store holds the commit.
