# `delete --label` took a session that had just lost the label

**Found by** the independent test of the control plane.

**How it showed.** While `delete --label state=scratch` worked through 3,000 sessions, `label S state=keep` succeeded and `list` confirmed it. `S` was then deleted for good, and the command exited 0. Python's `delete_labelled` and the manual's recipe for HTTP did the same.

**Cause.** All three listed by label and then deleted by id. That was right while labels could not change, and nobody looked again when 0.6 added `label`.

**Fix.** `delete` takes `labels`, and tests them under the session's lock in the transaction that deletes, before `force` ends any lease. A session that lacks one is refused as `not_found` with the code `other_labels`, and both clients pass over that.

The first idea was to answer with success and an empty list. But only a refusal is remembered for a call's series of copies. A late copy of a call that had "succeeded" could have deleted the session once it had its old label again, long after the command had ended.

Retention already tests its condition in the transaction. `delete` of several names and the freeing of cached steps go by what the user named or by ids, which do not move. A build's clean-up had the same mistake, and has its own entry.

**Test.** `test_a_session_that_loses_the_label_is_spared` in `scenarios/sessions/test_delete_by_label.py` holds the deletion in a proxy until the label has changed.

**Cost.** One more field in `delete`, which a server of 0.6 refuses, so servers must be upgraded before clients. A client of 0.6 keeps the bug.
