# A `restore` in a subtask broke `bash_session`

**Found by** the independent test of the clients.

**How it showed.** Every later call of the agent's shell raised a `KeyError`.

**Cause.** `restore` forgot the ended shells only in its caller's store, and a subtask has its own.

**Fix.** It forgets them in every store from which the sandbox has run a command.

**Test.** `test_a_restore_in_a_subtask_forgets_the_samples_shell` in `scenarios/adapters/test_inspect_as_under_docker.py`.
