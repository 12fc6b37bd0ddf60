# A call that was given up can apply after its repeat was refused (open)

**Found by** the manual, which admitted three things. They were looked at again once [every refusal was recorded](replayed-first-copy-applies.md).

**A call that ended `unavailable`.** This is still true. A proxy held the copies of a `create`, whose base did not exist yet. A repeat with the same key was `not_found`, the base was imported, and a held copy then made a session. A caller who takes the repeat for the same call can read that against "a refusal is final".

The repeat is a new series, so its refusal stops no copy of the old one. The key must stay free for another try, and the old copy looks just like one. To tell them apart, a server would have to answer each new series on a refused key with a challenge that only a live client can return. Clients of 9e01e68 could not, and would lose the right to try again. That was not built.

**A copy that was not numbered.** This is still true, and cannot be fixed. It has the very bytes of a new try with that key, which must succeed. Whatever a server does with those bytes breaks one of the two promises.

**A call that is under way when another is `fenced`.** This is no bug. The promise is of calls that arrive afterwards. A server passes on a success only if it confirmed the lease by a commit or a read that began after the call arrived. So the lease was current at some instant within the call, and since no lease comes back, that was before its end and before any `fenced`. The two calls overlap, and the success is ordered first. Only its answer came later, as it can on any network. A `sync` succeeds only for writes that are in the log, where none lands after the end.

**Test.** `test_a_refused_repeat_stops_the_call_that_was_given_up` in `scenarios/test_replayed_refusals.py` is expected to fail, for both of the first two.
