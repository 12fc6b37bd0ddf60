# The preset still left moved files under neither name

**Found by** the independent test of the core, as two gaps in [an earlier fix](preset-loses-file-moved-into-scratch.md).

**How it showed.** The source moved `data` and `run.log` into a directory that stayed behind. The merge removed `data` if the source had begun a new `run.log`, or if the target had run a `sed -i` over it that changed nothing.

**Cause.** One name that was filled anew marked its whole directory as replaced, even the workspace's top. And a move was known by the target's inode, which `sed -i` changes.

**Fix.** At the top of the workspace, of a work tree or of a scratch directory, a new file replaces only itself and its database's logs. A move is also known by the ancestor's inode, in both directions.

**What was weighed.** In any other directory the old rule stands, since old files among a new store's did harm before. A store that lies right at a top can now get its old files back.

**What is left.** An ignored file that the source moved to another work tree's, which stay behind, is still removed, and listed in `lost`. Its own work tree's ignored files come wholly from the source, and keeping it would mix them. The last test there is its expected failure.

**Tests.** `scenarios/merges/test_undone_moves.py`.

**Cost.** None was measured.
