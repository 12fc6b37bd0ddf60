# A command that called `pivot_root` voided its own score

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** It exited with 1 and was `interrupted`, as if the machine had replaced the fixed path.

**Cause.** Commands share the init's mount namespace, so the call moves the root through which the view is watched.

**Fix.** No command is in the init's mount namespace. The joiner marks that one's mounts as shared and takes a copy, so what a command mounts still reaches the others. `pivot_root` fails on shared mounts, as on any machine with systemd. After `mount --make-rprivate /` it moves only that command's root.

**Options that lost,** by reasoning. A seccomp filter cannot tell the sandbox's own namespace from a nested one, and would break `bwrap` inside a sandbox. Watching a spare copy of the namespace would keep the score, but leave every later command without its workspace.

**Tests.** `test_a_command_that_moves_its_root_keeps_its_exit_code` and `test_a_mount_reaches_earlier_and_later_commands` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** Each command copies the sandbox's mount table. On an overloaded machine `enter -- true` took 57 ms, against 45 with the program from before this and other changes (medians of 100, in turns, debug builds).

Shared mounts made [new bugs](shared-mounts-cover-and-drop-files.md), and were replaced.
