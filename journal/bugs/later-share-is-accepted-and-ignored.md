# A later `--share` was accepted and ignored

**Found by** the independent test of commands.

**How it showed.** After a first command with `--share ~`, one with `--share ~/.cache/huggingface` exited 0, and its writes went to the lease's memory.

**Cause.** The check knew only the paths that the first command had named, and not that `~/.cache`, `/tmp` and others stay the lease's.

**Fix.** For a path that the first command did not name itself, `enter` looks into the sandbox, and requires the machine's own inode there. That needs no list of exceptions.

**Test.** `a_later_command_can_share_only_what_reaches_the_machine` in `crates/cli/tests/commands/named_paths.rs`.

**Cost.** None.
