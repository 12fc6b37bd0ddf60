# A reload that no server could check took a mistyped prefix

**Found by** a later independent test of operators' tools, in two forms.

**How it showed.** A host's `store` was given a wrong prefix, and the host was reloaded.

- It was being upgraded from 9e01e68, before its server. The old server confirmed a save whose pack went to the wrong prefix, and the file was `corrupt`.
- Its only server was restarting. The server then refused the host, `fsync` hung, and no reload could put the setting right, since a reload saves first.

**Cause.** When no server made the proof, the trial asked only for a write to the store, and any prefix takes one.

**Fix.** Without a server's proof, the trial passes only if the store's settings are as they were. A running host of this release says so by their hash. One of 9e01e68 says nothing, but its trial has its flags and variables, so only the configuration file can differ. That counts as unchanged if neither it nor a symlink in its path has changed since the host bound its sockets, which it does at every start and reload.

| Option | Why not |
|---|---|
| Require a roster under the new prefix | A copy of the bucket has one. |
| Have the old server read an object that the trial wrote | It reads only packs, and not for a host's token. |
| Always upgrade the servers first | Either order is promised, and is safe with the same settings. |

**What is left.** The file's age is misjudged if the clock was set back by more than the time from the host's start to the edit, or if a whole directory with an older file is renamed into the path. It matters only in an upgrade from 9e01e68 before any server. That release also does not notice an edit between the trial and the start.

**Tests.** `test_an_upgrade_before_the_servers_keeps_its_store` and `test_a_reload_with_no_server_keeps_its_store` in `scenarios/test_other_stores.py`.

**Cost.** A reload that changes the store's settings is refused while no server answers. A host of 9e01e68 whose configuration file has changed in any way since its start or last reload can be upgraded only after one of its servers.

**What is left** has an expected failure: the case `directory` of the first test, which swaps two directories. Counting the times of the directories in the path was not tried, since any new file in `/etc` moves one.
