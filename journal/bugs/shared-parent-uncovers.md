# A shared directory uncovered the fixed path or a secret

**Found by** the independent test of commands.

**How it showed.** Under `--share` of its parent, a fixed path that the machine replaced took a daemon's writes, which were in no session. Under `--share` of its directory, a renewed token could be read.

**Cause.** A mount goes when the name under it is replaced. Elsewhere that name is the sandbox's own, or what shows is read-only. A shared directory has to stay the machine's, and only the watch was left, which is late and runs only during a command.

**Fix.** A sandbox or a spec is refused if any directory above the fixed path, or the directory of a named secret, would be shared. The root becomes a stand-in instead, so that `--share /` keeps working. That [took more](wide-share-is-refused.md).

**Options that lost.** A stand-in for every such directory would refuse new files in it with `EROFS`, which a trainer would score as the command's failure. A watch in the init would only shorten the race.

**Test.** `scenarios/confinement/test_shared_parents.py`, which now takes the refusal for a kept promise, and `a_path_in_the_workspace_cannot_be_shared_or_private`. Three tests that shared such a directory in passing no longer do, and the one of the watch on secrets replaces the token's directory.

**Cost.** `--share ~` exits 2 if the fixed path or the token's file is below the home. Under `--share /` no name can be made directly in the root.
