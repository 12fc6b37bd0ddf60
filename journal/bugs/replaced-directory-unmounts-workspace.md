# A fresh clone on the machine took the workspace out of its sandboxes

**Found by** the independent test of commands.

**How it showed.** A base had been imported `--at` its own path, and that directory was removed and made again. Later commands ran in the machine's directory and exited 0. Under `--share`, a write and its `fsync` succeeded and were in no session.

**Cause.** The workspace is mounted on the machine's own name, and Linux detaches such a mount in every namespace when the name is removed. A rename takes the mount along.

**Fix.** The sandbox's description says where the workspace must be. `enter` reads the init's mount table before a command, after it and every 250 ms between. If the workspace is not there, it kills the init and reports `interrupted`, so no command that could have been misled has an outcome. The next one makes a new sandbox. A command that renames a directory of its own above the workspace, as in `/tmp`, keeps its outcome.

**Test.** `a_fixed_path_that_is_replaced_ends_the_sandbox_and_no_command_runs_in_the_new_directory` in `crates/cli/tests/commands/machine_changes.rs`, for root and an ordinary user, with the directory removed, renamed, and removed with its parent.

**Cost.** Two reads of a short mount table for each command, and four a second. The sandbox's background processes, layers and temporary files end with it.

**Options that lost, and what is left.** Mounting on a stand-in would prevent it, but only if every directory up to the root were one, since a parent can be removed too. Each would stop showing files that the machine adds, and a shared one cannot be a stand-in at all. What is left: under `--share` of a parent, a process can write to the machine's new directory for up to 250 ms, and a background process can until the next command, which is then `interrupted`. Sandboxes from before the upgrade are not watched.
