# A store that lies partly in a zone can still be torn

**Found by** the independent test of [zones](../merge-zones.md). All three are open.

| story | result, with exit 0 |
|---|---|
| A repository keeps its objects in `/var/cache`, by a symlink or as alternates. The source commits, and the target writes anything in that place. | The refs come and the objects stay behind, so `HEAD` names nothing. |
| Git ignores `*.log`, and an untracked store has `MANIFEST` and `3.log`. The source writes both, and the target any ignored file. | The manifest comes without its log. |
| The source moves a store into `/tmp` and makes a new one. The caller settles the conflict with `--keep-target`. | The old segments stay beside the new index, since a glob settles only the paths that conflict. |

**Cause.** A zone is whole, but nothing tells a merge that files outside it depend on files inside. The first is new with zones, since scratch files that did not conflict used to merge. In the first two, `left_behind` names the missing files and `--take-source` brings them.

**What could end them.** The first can be refused, by following a repository's links and alternates when its refs change. For the second we know no rule short of a conflict whenever a directory has both a change that comes and one that stays, which every build in a source tree would meet. The third is what 0.7 tried to repair by guessing. None was tried.

**Tests.** The three expected failures at the end of `scenarios/merges/test_moves_into_zones.py`.
