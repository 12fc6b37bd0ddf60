# A `put` under a used key applied, or removed a file and then said `key_reused`

**Found by** the third independent test of clients.

**How it showed.** After a small `put` with a key, a large one with the same key overwrote the file. A directory under that key was refused, but had already replaced the file with an empty directory.

**Cause.** One `put` is several calls, and their keys depended on the request: `K/0` against `K/0+file-goes-on+` or `K/top`. The shim looked up the whole string. The first of these came from [an earlier fix](known-get-and-put-leave-halves.md).

**Fix.** A mark is part of the request and no longer of the key. `K/top` is refused once `K/0` has been used without it. The last call has a mark too, since a directory with one more file could otherwise pass for the rest of the first request.

**A wrong guess.** At first the refusal of `K/top` counted as breaking off the first request, whose own repeat then failed. The test caught that.

**Test.** `scenarios/sessions/test_put_keys.py`.

**Cost.** None. A `put` that an older client began cannot be repeated by a newer one: it is `key_reused`.
