# Starts took the places that were kept for running trials

**Found by** the independent stress test, and the independent test that followed the manual.

**How it showed.** Two spawns of 4 filled 8 places, and both waited for a verifier for ever. Ten trials that forked one prepared session had their headroom ignored, and four failed.

**Cause.** A trial was a family with a lease, and the rule counted families.

**Fix.** Each lease records whether it was granted to a start, and the rule counts those leases. A call continues a trial only if it says so, or if it names no headroom and its parent is mounted.

**Cost.** Trials that start wide and never fork leave the kept places idle. A start that needs some of those places waits until no other start has a lease, even one that is no trial's.

**Tests.** `test_trials_of_several_leases_leave_room_for_a_verifier` and `test_trials_that_fork_one_task_get_their_headroom` in `scenarios/queueing/test_room_for_forks.py`.
