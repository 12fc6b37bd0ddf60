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

## Text in messages

Running every command with a set of odd words found raw escapes in some twenty messages, all of the form "cannot read PATH". They are now escaped in the one place that prints. The only crash came from elsewhere: `ls -l` padded a column to its longest path, and `format!` panics at a width over 65,535.
