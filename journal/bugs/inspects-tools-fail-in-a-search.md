# Inspect's own tools fail in a fork and after a `restore`

**Found by** the second independent test of the clients.

**How it showed.** `exec_remote` of a fork raised `AttributeError`. After a `restore`, every call of `bash_session` failed, even its `restart`.

**Cause.** `exec_remote` expects a method of Inspect's wrapper, which a fork lacks. `bash_session` keeps its shell's id in the sample's store, and `restore` ends that shell.

**Fix.** A sandbox has that method. `restore` clears those ids, and Inspect's note that its tools are installed, since the checkpoint may be older than they are.

**Test.** `test_inspects_own_tools_work_in_a_fork_and_after_a_restore` in `scenarios/adapters/test_inspect_as_under_docker.py`.
