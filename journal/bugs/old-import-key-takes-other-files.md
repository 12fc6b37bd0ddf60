# The key of an import from before 0.6 took any files

**Found by** the independent check of the known limits. Only [the journal](one-key-another-archive.md) had admitted it.

**How it showed.** An earlier release imported a directory under a key. After the upgrade a file was changed, and the same import succeeded with the old base.

**Cause.** A repeat is compared with a digest, and such a base has none.

**Fix.** For such a base, the repeat builds its tree in an import that shares with the base and is never finished. The two trees are then compared by path, in all that a digest covers. The command line and the server's import of archives use the same code.

**What was rejected.** Refusing every such key would break honest repeats. Working the digest out from the stored base fails where an import rewrites files, as it does git's index.

**Test.** `scenarios/transfers/test_old_import_keys.py`, on a store that the program of ba7afa9 wrote.

**Cost.** Such a repeat costs an import, and what it uploads is collected later. It is `key_reused` if the releases would rewrite a file differently, as may be so with `--refresh-git-index`. That was not tested.

A pull under a new name had [a like fault](pull-undoes-repair.md#a-pull-under-a-new-name).
