# `--share` and `--private` below the fixed path were ignored

**Found by** the independent test of commands.

**How it showed.** Both were accepted. The shared write never reached the machine, and the private one was saved.

**Cause.** The workspace is laid last, over whatever the flags made there. `--spec` dropped such paths.

**Fix.** Such a path is `invalid`, for `--spec` too.

**Test.** `a_path_in_the_workspace_cannot_be_shared_or_private` in `crates/cli/tests/commands/named_paths.rs`.

**Cost.** A command line that had such a flag must drop it.
