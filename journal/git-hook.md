# Telling git what changed

## Problem

`git status` looks at every file, and in a new mount the kernel must make an inode for each. On the Linux tree that is over a CPU-second for every child. The mount has every file's metadata, so it can be git's `core.fsmonitor`. [The manual](../docs/semantics.md#git) says what exists.

## The first design, and why it went

Our first hook did what the protocol suggests. It kept a journal of touched paths in the tree's own map, and answered a token with the paths since. The journal lost no path, and its own comparison with plain git passed. But a hook of that kind only says what changed, and git remembers the rest in its index. That memory went wrong in many ways:

- One `git -c core.fileMode=false status` marked a file clean, and no later command saw its `chmod`.
- dulwich and GitPython add or remove entries and keep the bitmap of dirty ones, which is by position. `git add -A` then left out an edit. After a removal every git aborted.
- From 2.32 to 2.42, `git diff HEAD` reads an uninitialised `stat` for each vouched file. One run in 16 showed files as deleted, and pre-commit deleted them.
- Where the hook refused, git still trusted its cache of untracked files by whole seconds.
- The settings came in `GIT_CONFIG_*` variables, which harnesses drop in part, and named a file that a tracked one could replace.

Its test missed these because only git wrote the index in it, with one set of settings.

## Options

A throwaway prototype measured these against a wider comparison, with 32 children on 8 cores.

| design | seeds that differ from plain git | p99 over the floor: cold; warm |
|---|---|---|
| no hook | | 6 to 9 when warm |
| the journal | 9 of 12 on git 2.39, 1 of 6 on 2.56 | 1.3–1.5; 1.05–1.4 |
| a journal that keeps naming every path | 5 of 9; 0 of 6 | |
| the index checked against the tree, with no untracked cache | 1 of 168, from a random name | 2.3–2.7; 2.5–3.2 |
| the index and its untracked cache checked against the tree | 0 of 218 | 0.9–1.3; 0.7–1.3 |

We chose the last. An answer that is worked out afresh from the index and the tree cannot depend on anything's history.

## Making "everything" safe

The prototype answered "everything" when in doubt. In `fsmonitor.c` that answer, like a failure, only makes git check its cache by the stat data of directories, in whole seconds. So the fallback was itself unsafe.

| option | outcome |
|---|---|
| Name every path and directory in place of `/` | It needs the index that git read, which is just what is unknown after a race. It does nothing for a hook that fails. |
| Turn the cache off for every command but `status` | Each commit would cost the next `status` a listing of every directory, and `status` can race too. |
| Wipe the directories' stat data from each index as it is renamed into place | Chosen. Git never finds a match, so the cache counts only when the hook has just checked it. It costs a parse and a checksum for each index written. |

The same step empties the bitmap, which cures the libraries' aborts in exports too. Nothing in the file moves, so no reader is harmed.

## Which index did git read?

A token is not proof, since libraries and concurrent gits write different indexes with one token. But git reads its settings before its index. The mount notes the index's inode then, and gives a short answer only if that inode is unchanged at the question, and only to a process's first question.

## What else we got wrong

The random comparison found each of these within minutes, after reasoning had passed them.

- We did not compare owners, since a `chown` changes the ctime. But a mount can show another owner. `git status` then never refreshed those entries, and `git switch` refused to run.
- We took git to read its index again after `pre-commit`. It lists untracked files first. A commit that may run such a program now gets "everything".
- `git mv` and `git rm` edit `.gitmodules` after asking, and did not stage it.
- Git 2.56 takes FUSE for a remote file system, and needs `fsmonitor.allowRemote`.
- We took the last line of `mountinfo` with a path to be the mount on top. In an ordinary user's sandbox it was not.

An index is primed with version 1 of the `FSMN` extension. By git's source, one before 2.26 calls an index with version 2 corrupt, even outside forklog.

## Speed

- **Priming.** An import writes the cache of untracked files itself. Git opens each `.gitignore` that has an id there in every run, so only directories with more than 16 below them get one: 16 files are opened on the Linux tree.
- **Saving nothing.** Even with no index to write, `git status` makes and removes `index.lock`, which changes `.git`. On separate machines all 48 children that had only looked saved a record. It also writes the index after more than 100 paths. Its lock is optional, so a mount that has changed nothing refuses it unless an entry may need refreshing.
- **Sharing.** We first keyed findings by the stored map's root. But each busy parent folds a map of its own, so every group of siblings paid 60 to 80 ms for a whole comparison. Findings now hold for any tree, outside the directories that a Merkle diff names.

The first `git status --porcelain` in each of 8 forks of the Linux 6.1 tree, on one host that holds the base, after the parent edited 40 files and made 1,920 in 60 directories. It is a release build on 32 cores with a load of about 130, so only CPU is given, in seconds.

| | git, median | host, median | forks that saved something |
|---|---|---|---|
| git 2.39 | 0.12 | 0.055 | 0 |
| git 2.56 | 0.12 | 0.045 | 0 |
| git 2.56 with `--no-git-hook` | 2.7 | 1.9 | 8 |

The first of a group of siblings now costs its host 0.05 to 0.09. The first design took 0.10 and 0.08 with three changed files, needed two runs of `git status` in the parent, and had each child store 3.1 MB.

## Not done

Git lists the directory of each file that a hook names, and all above it: 82 of the 142 listings after 40 edits and 60 new directories. We found no way to name a file without that. Each child also reads the whole 8 MB index into its own page cache.

## Upgrades and overlays

The history checker saw a git miss the hook during an upgrade. The first guess was the unread answers, and they were lost, but so was the list of running gits: one that had read its settings got "everything", and its new index was not mended. Both now follow the frozen mount's bytes, where an older program ignores them. A question could also be recalled half done, after it had used up its git's one answer. Making each step repeatable was one way; instead the hook's work holds the lock that evictions hold, so an upgrade waits for it or leaves it whole to the next program.

That work also dropped a mended index's pages from a thread of the host, which a kill at that instant would have left waiting for itself. This was found by reading, and never seen. It now uses the helper processes of the evictions.

In an overlay over a workspace, the second git died with `ESTALE`. Overlayfs keeps the lower file that it found, and fails when a lookup finds another; `git log` and `git status` got different ones. Nothing in a request says that it came through an overlay. Hiding the file from a git that works in one fails for `git --git-dir`, and giving all gits the plain settings fails for libraries, which found nothing there. So everybody gets the plain settings, except a git that works directly in the mount. That costs a reading of its mount table when it reads its settings.
