# Python gave a slow merge up just before its answer

**Found by** `test_a_slow_merge_outlasts_the_timeout`, in one of three runs of CI that reached it.

**How it showed.** With 600 ms for each request to the store and a timeout of 3 s, `merge` raised `Unavailable` after 54 s, which is as long as a passing run takes.

**Cause, by reading.** The client goes on for one timeout after it last sees the merge read. But the merge then stores a pack and commits, which shows no progress, and on such a store takes about as long.

**Fix.** A merge that advances gets at least the 5 s that a save gets to finish a pack. The test is unchanged, and then passed 10 runs of 10. That is too few to prove much, since the fault was rare.

**The fix on the server.** The Rust client had no such allowance. The count that both clients watch now also rises as a merge begins each step of storing a root, and when its record is staged. It used to fall to 0 at that point, which looked like a restart, and now lasts until the commit ends. So the longest silence is one upload or one commit, and no longer the sum. No test singles this out, since the Rust client was never seen to fail.
