# A start-up error after an upgrade's `exec` ended every mount

**Found by** the independent test of mounts.

**How it showed.** The disk of the mount directory filled after the trial. The new program could not make its own trial mount, and exited.

**Cause.** It ran the same start-up as a new host, in which any error is fatal.

**Fix.** With mounts to adopt, a failure to clear the directory or to make a trial mount is a warning. The kind of mount is
[looked for again](upgrade-stops-hearing-syncfs.md) when one is needed.

**Since.** The new program also exited if it could not open the store's settings. It now [gets the bytes that passed the trial](reload-starts-what-it-never-tried.md).
Its sockets were wrongly thought to [need no room](full-disk-still-kills-reload.md).

**Test.** `a_host_that_can_make_no_mount_after_its_exec_keeps_those_it_has` in `cli/upgrades`.
