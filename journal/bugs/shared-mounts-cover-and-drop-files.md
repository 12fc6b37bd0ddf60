# A sandbox's shared mounts covered the workspace, and private ones vanished

**Found by** the independent test of [the fix for `pivot_root`](pivot-root-voids-own-score.md), which caused it.

**How it showed.** A mount below a bind of the workspace also covered the workspace, so a synced file there was in no save. What a command mounted after `--make-rprivate` was gone for the next, a remount as read-only did not last, and `mount --move` failed.

**Cause.** Each command had a mount namespace of its own, and propagation was to make them look like one. It is a poor imitation: it leaves flags out, can be switched off, and also acts between binds.

**Fix.** Root's commands have one namespace in common again, with private mounts. The init keeps it by a descriptor, and itself stays in a copy that no command can reach. The view is watched through that copy, in which the machine's changes show just the same. If the common root has been moved or covered, a new command gets a copy of the init's.

**What went wrong first.** The joiner went back to the init's namespace by its pidfd. That needs the right to trace the init, which it has lost by then. A later command's home also looked for mounts in the init's table, which no longer has the commands' own.

**Options that lost,** by reading the kernel's conditions. None of those that refuse `pivot_root` tells a namespace from a copy of it, so each would break `unshare -m` too.

**Tests.** `test_a_private_mount_lasts_as_long_as_the_sandbox` and the two after it in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** After a `pivot_root` in the common namespace, mounts no longer pass from one command to the next, and a new `HOME` gets no layer. Otherwise the table is copied once for a sandbox, and not for each command.
