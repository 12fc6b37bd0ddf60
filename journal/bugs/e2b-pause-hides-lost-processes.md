# A pause hid that a sandbox had lost its processes

**Found by** a tester of 0.8 and a tester of the fixes for 0.9.

**How it showed.** After the machine had killed its container, a fork, snapshot or pause succeeded, and no later command was told. After `forklog pause`, `connect` went on without the sandbox's processes.

**Cause.** The check before those calls ignored the survey's `interrupted`, and any pause was taken for the owner's.

**Fix.** Such a failure refuses the three calls with "Do not score it". A pause that no front has recorded has no survey, so the sandbox counts as evicted and needs `on_resume="reboot"`.

**Test.** `test_no_fork_snapshot_or_pause_hides_a_killed_container` and `test_a_pause_from_outside_drops_no_process_silently`.

**Cost.** After `forklog pause`, even a sandbox that had no process needs that option.
