# A linear diff, and a patch that applies

## Pages

A diff comes in pages of 1,000 paths, and each page computed every changed path before it picked its own. Ten times the changes took about a hundred times as long. Each path was also resolved from the root, and each name of a hard-linked file loaded all of its extents again.

| option | verdict |
|---|---|
| List the changes in the order of the map's keys, so that a cursor can seek | It needs no state, but the order would be that of inodes. Callers are promised paths in order, and `git apply` output that people read should be too. |
| Seek by walking down the cursor's path | Finding which names lead to a change is still a pass over the whole difference for every page. |
| Stream the whole answer | Every client would change, and a failover would restart it. |
| Keep the list between pages | Chosen. It is only a cache, keyed by exact positions, so any server can still answer any page. |

The cache has a size of its own and is no part of the work budget. A list that kept its reservation between pages would let a slow caller hold the budget with no call in flight.

The list stores a name and its directory's index, so depth costs nothing until a path is printed. Inodes that only one tree has are skipped in the map's difference and found by listing their directory. That is what lets `diff S -- src` succeed beside a `node_modules` that is past every limit.

## Patches

`git apply` takes a patch whole or not at all. One "Binary files differ" line, or one path under `.git`, and nothing applied.

- **What is left out** is decided by git's index and ignore rules, through the code that merges use. A path is in if either index tracks it, or if a tree that has it does not ignore it. With no repository there is no index, and dropping an edit to a file that the project does track would be silent. So there, ignore rules drop only additions.
- **Names that could pass for `.git`**, such as `.GIT` or `git~1`, are left out as well. Git refuses them on Linux too.
- **A binary patch needs the full names of both blobs**, in the hash of the repository that applies it. We first wrote SHA-1 everywhere, and the test with a SHA-256 repository failed on every binary file.
- **A large file does not fit in an answer.** Refusing files over a few megabytes would fail real sessions. Deflate can be cut at a flush, and git's base 85 lines may have any length, so the patch is made in pieces of 2 MiB. The cursor carries the offset and the running Adler-32, and no server remembers anything.
- **Only the new contents are sent**, with no delta and no reverse hunk. `git apply -R` therefore does not undo a binary change; `forklog diff TO FROM -p` does.

## A patch is a difference of records

The first version filtered the list of changed files. That deleted what a sparse checkout hides, copied in the files of a worktree, and missed `git add -f` of a file that was already there. A filter cannot be right, since git's record of a path can change while its file does not.

Each tree now answers one question for a path: what would `git add -A` record there? The answer is nothing, the file, an object that only the index names, or a commit. The patch goes between two answers. The walk adds the paths at which the indexes differ, and lists a directory in full only if its rules changed.

| case | options | chosen |
|---|---|---|
| contents that only git's objects have | read loose objects and packs; refuse | Refuse, and only if they are the new side and no file of either tree hashes to their id. A binary patch needs only the old side's id. |
| a sparse index, with one entry for a directory | refuse; read its tree object | Neither: the other index's entries are hashed into a tree id, and compared. |
| attributes | send the work tree's bytes; convert | Convert line ends and `ident`, since `git apply` converts its preimage. Filters run programs, so they are refused by name. |
| a repository with no commit | leave it out, as git fails on it | Its files are included. Dropping an agent's work in silence is worse. |

A test compares `git apply --cached` with `git add -A` after random work. It found one thing that reading git's source had not: a new repository is matched against sparse patterns as a directory, and a tracked one as a file. Of the next 301 seeds none differed, and 4 were refused.

## Waiting

A diff opened its trees and then waited for memory, so each waiting one held its decoded tail. Reserving first would hold memory while a silent holder is asked to sync. So a call opens, and if it must wait it keeps only the exact positions and opens them again. Diffs also leave the small pool alone and queue for the budget one at a time, so `cat` waits behind one and not thousands.

## Text in messages

Running every command with a set of odd words found raw escapes in some twenty messages, all of the form "cannot read PATH". They are now escaped in the one place that prints. The only crash came from elsewhere: `ls -l` padded a column to its longest path, and `format!` panics at a width over 65,535.
