# A trial's merge ignored what had happened in its forks

**Found by** a tester of 0.9.

**How it showed.** A fork's server was dropped with no word, and a fork whose container the machine had killed was merged half done. Both scored 0.

**Cause.** A source was only synced. And the trial asked its forks for stalls and losses, but threw the losses away.

**Fix.** A source's live processes are refused like the trial's own. A fork's loss is recorded when it is merged or set aside, and at the trial's end.

**Test.** `test_a_forks_process_is_dropped_only_with_consent`, `test_a_fork_whose_container_was_killed_disturbs_its_trial`.

**Cost.** None.
