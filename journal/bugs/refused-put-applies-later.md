# A refused `put` or `exec` applied later

**Found by** the independent test of commands.

**How it showed.** The link to the first server was slow, so the command line sent a `put` and an `exec` again through the second, and both were refused as `invalid`. The caller cleared the cause, put a newer file and synced. The first copies then arrived, overwrote that file and ran the refused command.

**Cause.** A shim remembered only successes, and these two calls carried no `attempt`, so nothing told a late copy from a new try with the same key.

**Fix.** Both clients number the copies, with one series for all the repeats of an `exec` that waits for its image. Before a leader passes on any refusal, be it its own, the host's or the shim's, it sends it to the shim (`refuse-exec`, `refuse-put`). The shim records it under the series, behind the lock that lets a copy apply. If some copy has taken the key meanwhile, the shim says so and the leader asks again for the true answer. A lease has room for 32 MiB of refusals of each call, and past that refuses every new call, which keeps them all final.

**Test.** `scenarios/commands/test_refused_commands.py`: the slow link, and a late copy after a refusal by the server, the shim and the supervisor. All fail on the previous release.

**Cost.** A refusal takes one more round trip to the host. The two calls gain an optional field, and shims speak version 3. A client that meets an older server sends the call again without the field, and then has the old guarantee. With a shim from before an upgrade, the refusal of a resent copy is `unavailable`, since nothing can make it final.

**Options that lost, and what is left.** Recording the refusal in the ledger, as other calls do, does not stop a copy that has passed the leader and is late on its way to the host. Recording only in the shim misses the server's refusal of an unknown image. The first plan recorded only the refusals of copies after number 0, but a leader itself sends a call twice when its route to a host changes.
