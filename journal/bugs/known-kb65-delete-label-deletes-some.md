# `delete` said that nothing had changed after deleting some

**Found by** the project's own notes, and the independent test of operators' tools.

**How it showed.** A session was resumed during `delete --label`. The command deleted the others and exited 3, which promises that nothing changed.

**Cause.** Each deletion is a commit of its own, and the first refusal was passed on as the command's. Deletions still in flight were abandoned.

**Fix.** After an error no deletion begins, and those in flight are awaited. If any succeeded, the error is `unavailable` and says how many. A repeat then gives the plain refusal. The same holds for `delete` with several names, and for Python's `delete_labelled`.

**Test.** `scenarios/sessions/test_delete_by_label.py`.

**Cost.** None. No commit spans shards, so the deletion is still not all or nothing.
