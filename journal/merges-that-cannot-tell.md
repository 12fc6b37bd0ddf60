# Where a merge cannot tell, it refuses

## The problem

`--preset code` still lost or tore work in six ways. In each, a harmful story has the same paths, bytes and inodes as a harmless one, and the merge had assumed the harmless one.

| harmful | looks like | now |
|---|---|---|
| A push follows a child's lost move. | a second winner after a removal | The link vouches for no removal. |
| 0.8's collector joined a link. | a link that nobody joined | The same. |
| `sed -i f; mv f /tmp` | a removal, and a new file of the same name | a conflict |
| Git ignores a database's `*.log`. | a new input beside its log | a conflict, if git tracks nothing in that directory |
| `mv db/segment /tmp; echo > db/index` | a move beside an unrelated edit | The same. |
| `lfs.storage` lies in a zone. | a file that is named like an object | a conflict, if the merge changes any repository |

## Links

A push used to name each doubtful removal in its link. That list overflowed, and it had a hole, which was seed 8762: a name was dropped if a listed directory held it, although that directory's record did not cover it.

| option | trouble |
|---|---|
| keep every name | It mends the seed, and still refuses a push after thousands of removals. |
| name the directories above them | Whatever did merge there would get an older ancestor, and could come back after a removal. |
| **one word for the whole link** | The pusher's pull doubts more removals. It already conflicts on the one that made the link doubtful. |

The word is `complete` or `unproven`. Only a link with the first counts as straight, so those of 0.8, which have neither, are safe by the same rule. We could have asked the merge's record whether an old link was joined, but the collector removes records, and would then change results.

## A file that was replaced and moved

`sed -i f; mv f /tmp/g` gives the same tree as `rm f; echo > /tmp/g`. To refuse it, a merge would have to refuse every source that removed a file and ran a test. So the file is only listed in `lost`, and not even that if the target's index has its very bytes.

With the name kept, there is evidence. But tools repeat names: `node_modules` has every `index.js`, and cargo's registry every `mod.rs`. So a new file of the removed one's name does not count inside a new tree of directories that has other names too, unless it lies right in a new entry of `/tmp` or at the top of its zone. Outside the shared directories it does not count either if it replaces a file that was there, or a new file of that name also comes, as when a moved source is built.

We weighed two other signs, and built neither. A rename sets the change time, but so does every unpacking. Similar contents, as in git, cost a read of every pair, and miss a short file.

## Stores

[An earlier entry](bugs/stores-that-cross-a-zones-edge.md) proved that no rule can tell a store from a build's inputs, and chose to split it. We now refuse if git tracks only dotfiles in the directory, the source changed ignored files there, and it also replaced or removed a file that the target has. Directories that git ignores whole, such as `node_modules`, play no part. The store then ends as one side has it, with the target's own changes taken into account, or all that differs in it conflicts.

Our first rule looked only at the files right in one directory, counted new files too, and needed no repository. A tester of 0.9 showed that it was both too narrow and too wide:

| story | first rule | now |
|---|---|---|
| a tracked `.gitkeep`, or a log in `db/wal` | split | a conflict |
| `--take-source` for a store that both sides ran | lacked what only the target had removed | whole |
| two builds in a project with no `.git` | a conflict | merges |
| a new script beside its log, or `cargo new` with an ignored lock file | a conflict, and `--keep-target '*'` dropped the script | merges |
| `git rm` of a package beside a venv in `/tmp` | a conflict, since every name below `/tmp` counted | merges |
| a tracked file with uncommitted edits, replaced and moved under another name | not listed | in `lost` |

The third and fourth rows have a price. A new store, or one outside any repository, still comes without its ignored files, which the answer lists. So does one that shares its directory with tracked files. No rule can give those another answer than it gives the ordinary work of those rows.

Our first build let the merge by lines run after these rules. It found that only one side had changed the index, and merged it after all. The older rule for a moved directory had the same hole inside repositories.

## What it costs

A new law, `a_merge_drops_only_what_somebody_removed_or_the_answer_lists`, lets any number of sessions fork, work and merge in any order. A merge may take a file only if somebody whom the source knows deleted it, and may withhold one only if somebody whom the target knows removed its name, unless the answer lists it. It also changes ignore rules, and forks earlier positions. Its first forms raised six false alarms, for a move onto an equal file and for a hard link that each side had halved. Of its first 3,000 seeds, one failed with the old rules and not with the new. It has no databases or roll-backs.

These figures are for the first rule on stores, and the law before it changed ignore rules.

| stories | old rules | new rules |
|---|---|---|
| the law of pulls, seeds 10,000 to 19,999: stories that lose a file | 1 | 0 |
| its pulls that apply | 8,612 | 8,316 |
| its pulls that conflict | 1,148 | 1,093 |
| its pulls that never happen, since the child's merge now conflicts | | 351 |
| two forks, 3,000 seeds: merges that conflict | 570 | 576 |
| their merges back that conflict | 91 | 95 |
| the new law, seeds 20,000 to 29,999: stories that fail | not run | 0, in 82,504 merges |

With the final rules, the law of pulls holds for seeds 30,000 to 39,999, and 575 of the 3,000 merges of two forks conflict. The new law, now with changing ignore rules, fails for two of seeds 40,000 to 49,999. Seed 40401 is its own mistake, since the file came under its new name with a new number. Seed 42727 is an open fault. A former work tree in `/tmp` stayed behind, and a sibling that still had the repository was merged, which listed it again. The next merge, from a session without the repository, neither brought nor listed it, because `withheld` passes over the files of zones. We have not tried a fix.

These stories draw from six file names, so namesakes are far commoner in them than in real work. Two agents who both ran npm, pip or cargo still merge, as `test_tools_in_homes.py` checks.

## False conflicts that stay

Both come from the rule that doubts removals, and `--take-source` settles each. We weighed these cures, and built none.

**An untouched fork was merged in its session's place.** The search could take the step from a fork's start to its origin as straight, but the collector cannot tell that link from a merge at an equal position, and would mark it. The merge could link to the origin instead. It would have to lock that session too, or the collector might be removing the origin, and a search would then silently find an older ancestor.

**Another merge left the same zones behind.** The proof that the root had the file is the parent's state at its own, earlier merge. That state is an ancestor only if the later link is ignored and the earlier one is not. The collector keeps ancestors for each set of *lists*, and here the lists are equal, so that state may be gone. Giving each link a list of its own would make it keep every branching point of any family with five such merges.
