# A merge leaves what git's would

## The problem

[merge-without-guessing](merge-without-guessing.md) took each ignored directory from one side, and gave
every touched tracked file one time. Real tools found five wrong results:

| history | result |
|---|---|
| The source changes a type in package `a`, and the target later uses the old one in `b`. | `a/dist` came from the source and `b/dist` from the target, so `tsc -b` passed code that does not compile. |
| The target deletes a file that a build script lists, and the source builds. | The directory kept its old time, and cargo compiled the file in. |
| The target edits `package.json`, and the source adds `node_modules/.cache`. | The ignored directory got the stamp, so `make` took it for up to date. |
| The target regenerates a tracked `gen.h`, and the source edits `gen.in` and adds any untracked file. | Both got one time, which hid the edit. |
| The source runs `git clean -fdx`. | The target's `.env` went, and nothing said so. |

Each of the earlier rules had been a list of cases, checked against the histories that we had thought of.

## Options

| | the five | costs |
|---|---|---|
| one more case for each, such as grouping directories by `tsconfig.json` references | mended | the next tool; policy read from files that the agent writes |
| never bring an ignored file | mended | every build and package of a winner, even into an idle target |
| **all of a work tree's ignored files from one side, dated as `git merge` would in that side's directory** | mended | a checkpoint stays behind if the target has written any ignored file, even a `.pyc` |

The third needs no knowledge of any tool: builds are written to be right after `git merge`. It removed
the search for a path's outermost ignored directory and the probe for `dist/*`. Its cost is why the
answer now has `left_behind`, `lost` and `notes`. The command line used to print a line for each file,
which for a cargo build buried the one that mattered.

Git brings no untracked file, and we do, so those need a rank of their own: after the ignored outputs,
which they may feed, and before the tracked inputs, from which they may have been built. That forces the
touched tracked files up as well. They keep their order and stay below the ones that really differ,
which is the order that `git merge` would leave.

## The comparison

`checker/build_twin` plays seeded histories with `make`, `ninja`, `cargo` and `tsc -b`. Inputs carry
tokens that builds copy, so a stale build shows with no clean one beside it. A clean build and git's
replay run only after a mismatch, so a history costs about 5 CPU-seconds.

| rule | seeds | builds after a merge | stale where git's is not | merges that mixed ignored files |
|---|---|---|---|---|
| 3345043 | 1 to 100 | 671 | 15, under `make`, `ninja` and `tsc` | 64 |
| one side and three ranks | 1 to 500 | 3,595 | 0 | 0 |
| that with [a series](merges-in-a-row.md) | about 100 from 1001 | | 2 | |
| that with git's order, for tracked and untracked outputs only | 400 of 1001 to 2000 | 2,572 | 0 | 0 |
| the same, for all projects | 3001 to 3500 | 3,613 | 0 | 1 |
| that with a time for each parted link | about 330 from 4001, then stopped | | 0 | 1 |

Its first report against the new rule was its own fault. Forks shared uncommitted work, so git merged
against an older ancestor and ended with other bytes. Git's side now commits before each fork.

The two later reports had nothing to do with the series:

- **Seed 1031.** A tracked output and the directory that it lists both got the stamp. Git writes files in
  the order of their paths, and its clock happened to tick in between. To be right whenever git is lucky,
  the preset now dates those files in that order, a nanosecond apart. Their own order would be the better
  guess, but loses to git's luck now and then. The price is that `configure` comes before `configure.ac`
  and is regenerated, as it is after git on a slow disk. Other merges keep one time.
- **Seed 1081.** The source built, ran `git checkout .` over a tracked output, and so was stale by itself.
  The merge was a fast-forward, which is the source's directory, but the comparison had told the side by
  the bytes of ignored files and asked git in the target's. It now goes by their times too. A true merge
  that brings an untracked file can inherit such a source's fault as well. It is a stated limit.
- **Seed 5021 is stale where git's merge is not, and is not mended.** It came in one of 120 new histories, and
  seems to be that limit. By our reading, the target had yet to regenerate a tracked output. The source
  regenerated it, ran `git checkout .` over it, and changed an untracked file. The merge then dated the output
  again, because the source had touched it, and so lifted it above a directory that neither side had touched
  and that it was older than. Ranks keep their order only among the files that they date.

Since it goes by times, the comparison has twice found ignored files that were not quite one side's,
both under cargo and neither with a stale build. In seed 3278 the source parted two names of one file,
and both got the later time, which is mended. In seed 4333 the target was the side,
and the source had run `cargo build -p`, which links an output under a second name. The link merged,
because the bytes were equal, and so changed one name's time. We first kept the target's links only for the files that stay behind, and
the seed still failed: the source had changed no bytes that the target lacked, so nothing stayed behind. Now every ignored file of a work
tree whose side is the target keeps the target's links.

The histories that are stale under both all track a generated file. One side regenerates it, the other
edits an input, and git gives the two the same time or the wrong order.

## Judgements

- **Ranks are relative to the side, and not always to the target.** If the source builds everything and
  the target only edits an input of a tracked output, `git merge` in the target's directory is stale and
  in the source's it is right. The mirror case needs a target that regenerates a file without writing
  any ignored one, which is rarer.
- **Ignored files take their side's times even where the bytes are equal.** Cargo keeps empty files
  whose only content is their time.
- **Ranks lie a whole millisecond apart,** since JavaScript's dates end there. That makes 4 ms in all, and
  a pause and a merge can be closer than that on a fast store, so the stamp waits until 4 ms after the
  target was seen idle. Planning mostly takes longer.
- **An untracked input whose output git does not ignore stays a limit.** A brought file must be older
  than the target's if it is the output, and newer if it is the input, and nothing tells which.
- **In no repository, the outermost `.gitignore` marks a project.** One group for all would let a tool's
  cache in an image's home decide the side of an unrelated `/opt/venv`.
- **An image's homes come from the base's `/etc/passwd`.** The workspace's is the agent's. Taking every
  `.cache` would have been simpler, but drops data that only has that name.
- **`/workspace/secret` is understood, and not refused,** since `exec`, `put` and `get` all take such
  paths. Whether the tree has a real `workspace` is asked of the base: asking a side would let an agent
  undo an exclusion with `mkdir`.
- **The record needs no new format.** What stays behind was among its exclusions already, and what the
  target loses goes among the globs that the source wins.
