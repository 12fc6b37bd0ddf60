# A queued spawn was fenced when its parent moved

**Found by** reading the code, and then shown by its test.

**How it showed.** A spawn of `workspace.lease` waited for room. The workspace's host died, the workspace moved by itself with all of its writes, and the spawn raised `Fenced`.

**Cause.** Every poll names the old lease, which has ended without a last save. Only the client knows that nothing was lost.

**Fix.** If a queued spawn is fenced and the client's own workspace outlasts that lease, the call goes on with the new one, under the same key and with the same `since_ms`. A lease that no workspace of the client has is still `fenced`, rightly.

**Test.** `test_a_queued_spawn_follows_a_parent_that_moves`.
