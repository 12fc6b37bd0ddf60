# A reload that no server could check took a mistyped prefix

**Found by** a later independent test of operators' tools, in two forms.

**How it showed.** A host's `store` was given a wrong prefix, and the host was reloaded.

- It was being upgraded from 9e01e68, before its server. The old server confirmed a save whose pack went to the wrong prefix, and the file was `corrupt`.
- Its only server was restarting. The server then refused the host, `fsync` hung, and no reload could put the setting right, since a reload saves first.

**Cause.** When no server made the proof, the trial asked only for a write to the store, and any prefix takes one.

**Fix.** Without a server's proof, the trial passes only if the store's settings are as they were. A running host of this release says so by their hash. One of 9e01e68 says nothing, but its trial has its flags and variables, so only the configuration file can differ. That counts as unchanged if neither it nor a symlink in its path has changed since the host bound its sockets, which it does at every start and reload.

| Option | Why not |
|---|---|
| Require only a roster under the new prefix | A copy of the bucket has one. |
| Have the old server read an object that the trial wrote | It reads only packs, and not for a host's token. |
| Always upgrade the servers first | Either order is promised, and is safe with the same settings. |

**What is left.** The file's age is misjudged if the clock was set back by more than the time from the host's start to the edit, or if a whole directory with an older file is renamed into the path. It matters only in an upgrade from 9e01e68 before any server, to a prefix that holds a cluster. That release also does not notice an edit between the trial and the start.

**Tests.** `test_an_upgrade_before_the_servers_keeps_its_store` and `test_a_reload_with_no_server_keeps_its_store` in `scenarios/stores/test_other_stores.py`.

**Cost.** A reload that changes the store's settings is refused while no server answers. A host of 9e01e68 whose configuration file has changed in any way since its start or last reload can be upgraded only after one of its servers.

**A second fix.** Such an upgrade also needs a roster under its prefix, so a mistyped one is refused whatever the times say. The case `directory` of the first test shows it, and so did a real host and server of 9e01e68. Keys that may not read the roster leave the decision to the times.

**What failed.** Counting each directory of the path whose change time differs from its modification time was built, and catches a plain swap. But one new file in that directory hides the swap again, and a `chown` of it, as by an installer, would refuse a sound upgrade. It was dropped.

**The expected failure** is the case `copy and directory`, where the wrong prefix holds a copy of the cluster.

**Since 0.6** nodes [refuse earlier releases](../one-release-at-a-time.md), so what concerns their hosts and shims is gone, with its code and its test.
