# A file beside a mount ended every mount at the next upgrade

**Found by** the independent test of mounts.

**How it showed.** `tar cf ../out.tar .` in a mount succeeded. The next `SIGUSR2` passed its trial, and then the new program
exited, which ended all other mounts. The host did not start again either.

**Cause.** There were three. `<mounts>/<lease>` was a plain writable directory. A starting host took a directory that would not go
for a fatal error. And the trial cleared only its own scratch directory, so it never met that error.

**Fix.** The lease's directory is sealed like the mount point under it. Whatever is found in a mount's place is moved to
`.leftover-*`, since it may be somebody's only copy, and a place that cannot be moved costs a warning. Hidden names that are
taken are skipped. A program that has mounts to adopt carries on if clearing fails.

**What we had not thought of.** The kernel renames no immutable directory, so the seal must be lifted for the rename that hides a
mount. For those three system calls root could still write beside it. The mode stops everyone else, and the file would be kept as a leftover.

**Cost.** A few more system calls for each mount.

**Tests.** `failures::nothing_can_be_written_beside_a_mount` in `mount/kernel`, and
`what_was_left_beside_a_mount_stops_no_upgrade_and_no_start` in `cli/upgrades`.
