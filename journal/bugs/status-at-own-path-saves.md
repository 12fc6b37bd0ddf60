# A first `git status` at a lease's own path saved something

**Found by** our own review of [loosened tests](../loosened-tests.md).

**How it showed.** Under `--in-place`, a session that only ran `git status` had a new position.

**Cause.** Git's cache of untracked files names the path at which it was made. Anywhere else git starts it over, and the host let it write the index for that.

**Fix.** In a mount that has changed nothing, a `status` that finds a cache of any path may write the index only to refresh an entry.

**Test.** `test_a_status_at_the_leases_own_path_saves_nothing` in `scenarios/mounts/test_looking_with_git.py`. Two tests in `cli/git_hook` relied on that write, to see a later `status` list no directory. They now change the mount first, and demand the same.

**Cost.** Outside the fixed path, every `git status` lists every directory until the mount has changed. It still looks at no file. That was not timed.
