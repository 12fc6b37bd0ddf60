# After an upgrade, `syncfs` could save nothing although no flag allowed that

**Found by** reading. The manual admitted it.

**How it showed.** A new program that had no loop devices logged a warning, and made mounts in which `sync -f` returned 0 and saved nothing.

**Cause.** Refusing to start would have ended the inherited mounts, so the check was skipped. The trial did try `syncfs`, and ignored the answer.

**Fix.** The trial refuses. If the devices go between the trial and the `exec`, the host keeps its mounts, and looks for a kind that
hears before each new mount, which is `unavailable` until there is one.

**Cost.** A host that has lost its loop devices takes no new sessions.

**Test.** `an_upgrade_after_which_syncfs_would_save_nothing_is_refused` in `cli/upgrades`.
