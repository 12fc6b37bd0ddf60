# A build's clean-up deleted a user's fork

**Found by** the independent test of builds.

**How it showed.** A user forked a slow step's session, wrote to the fork and synced. When the build ended, the fork was deleted while it was mounted.

**Cause.** The build deleted every session with its label, and forks inherit labels.

**Fix.** A step's session is deleted by its id. The label only finds sessions whose ids were lost, and of those the build deletes the ones that have no parent. It lists them first, then confirms that it still leads, and then deletes, so a deposed server cannot reach its successor's.

**Test.** `test_a_fork_of_a_step_outlives_the_build` in `scenarios/builds/test_clean_up.py`.

**Cost.** One request to the store for a build that ran a command.
