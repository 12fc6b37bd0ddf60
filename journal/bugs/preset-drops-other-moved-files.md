# The preset still left moved files under neither name

**Found by** the independent test of the core, as two gaps in [an earlier fix](preset-loses-file-moved-into-scratch.md).

**How it showed.** The source moved `data` and `run.log` into a directory that stayed behind. The merge removed `data` if the source had begun a new `run.log`, or if the target had run a `sed -i` over it that changed nothing.

**Cause.** One name that was filled anew marked its whole directory as replaced, even the workspace's top. And a move was known by the target's inode, which `sed -i` changes.

**Fix.** After a new file at the top of the workspace or of a work tree, the other moved names are conflicts, which a glob settles either way. Right in a scratch directory they come back, since each thing there is a unit of its own and the target wins its conflicts. A move is also known by the ancestor's inode, in both directions.

**What the first fix got wrong.** Its independent test found both. It brought the other names back at any top, and so mixed a store that lay there. And it took a copy that only the target had edited for a new file, and dropped what had lain beside it.

**Two leads that were no bugs.** In one seeded story a moved file was under neither name, because the caller's `--take-source` matched the old one. The new one is in `left_behind`, and a later merge brings it. The manual now says so, since keeping that name would overrule the caller. In another a repeated merge brought what had stayed behind. The target had no change of its own to ignored files any longer, so the source had become the chosen side.

**What is left.** An ignored file that the source moved to another work tree's, which stay behind, is still removed, and listed in `lost`. Its own work tree's ignored files come wholly from the source, and keeping it would mix them. The last test there is its expected failure.

**Since 0.8** no move is undone, and all of these are conflicts: see [zones](../merge-zones.md).

**Tests.** `scenarios/merges/test_moves_into_zones.py`.

**Cost.** None was measured.
