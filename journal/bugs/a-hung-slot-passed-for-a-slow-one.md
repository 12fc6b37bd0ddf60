# A hung slot passed for a slow one

**Found by** a tester of 0.9, before its release.

**How it showed.** A store held a shard's slots for 8 s and took all other writes. A command with a limit of 5 s waited in `fsync`, and was `timed_out` with no stall counted.

**Cause.** A leader [vouches for slow commits](slow-commits-passed-for-a-stall.md) until a write of the slot fails, which takes 5 s if it hangs. The host took each such word for an answer, and so forgot the wait before it.

**Fix.** That word now keeps the wait in doubt, so no limit runs out in it. If the leader then answers a real request, the wait counts against the limit. If it says that a write of the slot has failed, and its silence becomes a stall, the whole wait is part of that stall.

We did not stop vouching for a slot that has been sent again, since a slot that is only slow is sent again too.

**Test.** `test_a_hung_slot_is_a_stall_from_its_start`. `test_slow_commits_are_no_stall` guards the other side.

**Cost.** A command that reaches its limit in a slow commit is killed only when that commit ends, and is still `timed_out`.
