# A `--hide` path that was made later showed

**Found by** the independent test of commands.

**How it showed.** A host was started with `--hide` of a directory that did not exist yet. Once it did, every new sandbox could read it.

**Cause.** The host resolved its paths once, at its start, and dropped those that were missing.

**Fix.** The host sends the names as they were given, and each sandbox resolves them. For one that is missing, the nearest directory above becomes a stand-in, in which it can never appear. Under a layer, the name is made in the layer and covered.

**Test.** `a_hidden_directory_stays_hidden_when_it_is_made_late_or_anew` in `crates/cli/tests/commands/machine_changes.rs`.

**Cost.** As for [a renewed token](known-replaced-token-file-shows.md). The host's greeting has a second message, which an older `enter` does not read, so the fix needs both to be new.
