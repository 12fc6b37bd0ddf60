# A name that was pulled before 0.6 was any token's to take

**Found by** the independent test of the operator's tools.

**How it showed.** One client pulled an image under 0.5, and the cluster was upgraded. Another client then imported its own files under that name. The import succeeded, and new sessions of the name had those files.

**Cause.** `check_name` in the ledger's `origins.rs` guarded only names that have a `PulledName` row. Pulls have written that row since 0.6, and an upgrade makes none for older ones.

**Fix.** Before an import or a pull takes a live base's name, and before a base is deleted, the server looks whether it is an image from before format 4 that was neither committed nor imported `--from` another. If so it writes one row that keeps all the base's names. A client may then give such a name only to the image of that very name. A pull that finds the base which has the name already succeeds, and changes nothing.

**A second fix.** An independent test found two ways round. A client that pulled the image under its own name became its only puller, and a name that an admin had moved was free. No client is now the only puller of an old name, and a name that is about to move gets a row of its own. Only the second has a test here, since the stored sample's name is no reference.

**A wrong guess.** We had meant to ask whether a pull made the base. Only the hash of its key says so, and the key has the image's id, which is stored nowhere.

**What was rejected.** Recording the reference of a pull that finds the same base would hand the name to anyone who can push a copy of the image.

**What is left.** A name whose base was deleted before the upgrade is free.

**Tests.** `scenarios/transfers/test_old_pulled_names.py`, on a store that the old program wrote.

**Cost.** An admin must make the first move of an old name that is not its image's reference. That includes the names of images that were imported with `--oci` before 0.6.
