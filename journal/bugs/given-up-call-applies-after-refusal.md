# A call that was given up could apply after its repeat was refused

**Found by** the manual, which admitted three things. They were looked at again once [every refusal was recorded](replayed-first-copy-applies.md).

**A call that ended `unavailable`.** A proxy held the copies of a `create`, whose base did not exist yet. A repeat with the same key was `not_found`, the base was imported, and a held copy then made a session. A caller who takes the repeat for the same call can read that against "a refusal is final".

The repeat is a new series, so its refusal stops no copy of the old one. The key must stay free for another try, and the old copy looks just like one. Only something that the caller learnt after the refusal can tell them apart.

**Fix.** A refusal is also kept under the key and the request, with a number, for a day. A request that does not quote the number gets the refusal again, with the number, and a live client at once sends it again with that. A leader does this for `create`, `resume`, `spawn`, `fork`, `merge` and `commit`, and a lease's shim for `exec` and `put`. A call that succeeds pays one more look-up and no commit. A try after a refusal pays one more round trip.

| Whose refusals bind the key | Outcome |
|---|---|
| Everyone's | Not built. The Python client of 0.5 cannot quote, so its `resume(wait=…)` would be `held` for a day, and so would a script that polls with `curl`. |
| Everyone's, with a higher `number` in the same series as the proof of life | Not built. A proxy that holds a series holds all of its numbers, and can release them in order. |
| Those of callers that send `attempt.last_refusal` | Chosen. The command line and the Python package always send it, and such a refusal stops late copies from any caller. |

The refusal is still kept by series too, since calls without a key need that. The second copy that 0.5 kept beside a session, for leaders of 0.4, is neither written nor read any more. So a refusal by 0.4 does not stop a copy that outlives the whole upgrade, while one by 0.5 does.

**A caller that never quotes.** Its late copy can still apply after its own repeat was refused, and that cannot be fixed. The copy has the very bytes of a new try with that key, which must succeed. Whatever a server does with those bytes breaks one of the two promises.

**A call that is under way when another is `fenced`.** This is no bug. The promise is of calls that arrive afterwards. A server passes on a success only if it confirmed the lease by a commit or a read that began after the call arrived. So the lease was current at some instant within the call, and since no lease comes back, that was before its end and before any `fenced`. The two calls overlap, and the success is ordered first. Only its answer came later, as it can on any network. A `sync` succeeds only for writes that are in the log, where none lands after the end.

**Tests.** `test_a_refused_repeat_stops_the_call_that_was_given_up` in `scenarios/sessions/test_replayed_refusals.py`, `test_a_refusal_stops_an_earlier_call_with_its_key` in `scenarios/commands/test_refused_commands.py`, and `a_refusal_stops_the_earlier_calls_with_its_key` in `crates/control/server/tests/sessions/attempts.rs`.
