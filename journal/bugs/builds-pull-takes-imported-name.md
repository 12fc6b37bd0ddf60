# A build's pull took the name of a base that was imported meanwhile

**Found by** the independent test of backups and the build cache.

**How it showed.** While the pull for a `FROM` waited for a layer, an import of that name succeeded. The pull then moved the name.

**Cause.** The build sent a plain `pull`, which takes its name from any base.

**Fix.** A build's pull gives the name only if no other base has it in that commit. The build goes on with what it pulled.

**Test.** `test_a_builds_pull_leaves_the_name_with_a_base_that_got_it_meanwhile` in `scenarios/builds/test_names.py`.

**Cost.** None.
