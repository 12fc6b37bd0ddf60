# A `--hide` path that held the home showed

**Found by** the independent test of commands.

**How it showed.** With `--hide /home` and a caller whose home was in there, sandboxes read everybody's home.

**Cause.** A secret that held a directory which commands need was dropped. That is right for a local cluster's directory, whose secrets are also named one by one, and was applied to all.

**Fix.** Secrets are of two kinds, and only forklog's own directories are passed over. Any other that holds a needed directory becomes an empty one with just that laid back in it. `--hide /` refuses the sandbox.

**Test.** `a_hidden_directory_that_holds_the_home_shows_only_that` in `crates/cli/tests/commands/machine_changes.rs`.

**Cost.** `--hide` of the home itself now leaves it empty and read-only, as asked.
