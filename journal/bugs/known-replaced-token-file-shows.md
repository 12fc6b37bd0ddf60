# A renewed token file showed in sandboxes

**Found by** the developers, and given a case by the independent test of commands.

**How it showed.** A sandbox hid its caller's token file, and showed the one that a rename put in its place.

**Cause.** The cover was a mount on the machine's own name, which Linux detaches when that is replaced.

**Fix.** The directory that holds a named secret, and that of a link to it, becomes a stand-in, so the name is the sandbox's own. Under a layer it is so already. Where that is impossible, as in a shared directory, the watch that guards the workspace compares what the sandbox shows at each secret's real name with the machine's file, and ends the sandbox if they are the same.

**Test.** `a_token_stays_hidden_when_it_is_renewed`, with a command that runs throughout, and `a_token_that_is_renewed_in_a_shared_directory_ends_the_sandbox`, in `crates/cli/tests/commands/machine_changes.rs`.

**Cost.** A mount for each other entry of that directory. A sandbox no longer sees entries that the machine later adds or replaces there.

**Options that lost, and what is left.** Covering again before each command would leave a running one free to read. Landlock cannot leave out one name, and forbids mounts. forklog's own directories get only the watch, since a stand-in for `/etc` in every sandbox would do more harm than good. Where there is only the watch, a process can read the secret before it is killed.
