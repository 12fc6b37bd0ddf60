# Telling git what changed

## Problem

`git status` looks at every file, and in a new mount the kernel must make an inode for each. On the Linux tree that is over a CPU-second for every child. Spare mounts only do the work earlier. The mount sees every change, so it can be git's `core.fsmonitor`, and git need not look.

## Where the journal lives

| Option | Outcome |
|---|---|
| The difference between two positions | Wrong. After `git mv a b; rm b`, the index names a file that neither tree has. |
| A list of paths in each record | The hook would read history from a server, and compaction, trims and unsaved changes would each need a rule. |
| Keys in the tree's own map | Chosen. The same cut saves a change and its entry, so forks, crashes, trims and upgrades needed no code. A merge removes one key. |

A token names a random mark in that map, and is good exactly while the mark is there. A counter would not do, since siblings count alike.

Writes are listed by inode and turned into paths when git asks, which gives every name of a hard link and keeps a write to two lookups. Names are listed by path at once, since their directory may be gone by then. Until git first asks there is no journal.

## How git reaches it

A container has none of our files, so the hook is `cat` of a name that carries the token, and the settings are another unlisted file of the mount. The host checks the caller's mount table, since the journal knows nothing of a mount inside the work tree. Doing that in the shell would have cost a second program.

## What was wrong at first

**Git forgets that it was told "everything".** The first version passed 3 seeds on git 2.47. On 2.31, 2.34 and 2.56 it failed within 5 seeds, each time by missing an untracked file. After the trivial answer, `refresh_fsmonitor` only clears a flag in memory. If the command is `git commit`, which lists no directory, the index is written with the new token and the stale cache of untracked files. So the token of a trivial answer is now provisional, and the answer to it names every directory. That is why priming takes two runs.

**Old gits trust the hook about submodules.** We first read `.gitmodules`, which misses a repository that was cloned inside and added. Every directory with a `.git` is now in every answer.

**A change is applied before the kernel shows it.** We found this by reading, and no test has hit it. The thread that made a change updates the kernel's caches only when it wakes. Git could hear of the path, find the old state, and mark it clean under the new token. The hook now waits up to 40 ms for such threads to sleep, end or run their own code, and otherwise leaves git its old token.

## Does the test see a lossy journal?

We broke the journal in six ways, and ran the comparison on git 2.47.

| Fault | First failing seed |
|---|---|
| A removed name is not listed | 0 |
| Only one name of a hard link is listed | 0 |
| A merge keeps the tokens | 0 |
| No token is provisional | 1 |
| Nothing below a renamed directory is listed | none of 8, since this git takes a directory's name for all below it; 0 on git 2.34 |
| Mapped pages are not flushed first | none of 10, so a test of its own holds that |

Unbroken, it passed 12 seeds on each of git 2.31, 2.34, 2.39 and 2.56.

## Figures

The first `git status` in each of 8 forks of the Linux 6.1 tree, with three changed files and no spare mounts. It is a release build on a 32-core machine with a load above 120, so the wall times are only good side by side. Each cell has two runs.

| | wall, s | host's CPU, s | git's CPU, s | crawls |
|---|---|---|---|---|
| `--no-git-hook` | 1.47, 1.39 | 1.00, 0.87 | 0.37, 0.37 | 8 |
| with the hook | 0.31, 0.29 | 0.08, 0.09 | 0.11, 0.10 | 0 |

The goal for the hook itself was about a millisecond, and we missed it. On that machine it took 3.9 ms at best and 6.4 ms at the median, where `sh` and `cat` alone took 1.5 and 2.5. We did not profile the rest. The host changes threads several times, to read `/proc` and to flush mapped pages. With the journal on, a small append and a create took the same time as without, within the noise of 10%.

## The crawl

With the hook, git still opens `.gitignore` in every directory, and those lookups started a crawl of every file. Lookups of directories now only load the tree's metadata. Ignore files and `.pyc` files do not count, and listings need 1,024 round trips even where walks are usual, since Python lists each package that it imports.

## Not done

`--refresh-git-index` does not prime an index, `git add -A` still lists every directory with its attributes, and a merge voids tokens where it could extend the journal.

## In a storm

The hook alone did not move `bench storm` on one machine: [performance.md](../docs/performance.md#on-one-machine)
has the figures. On cold hosts the median `git status` fell from 11 s to 3.4 s, and reading the working
set rose from 0.6 s to 7.1 s. In a profile of a whole run, the threads that crawl mounts and free their
inodes took 62% of the busy CPU, and git 15%. So the crawl seems only to have moved: our guess is that a
child's reads of scattered files now start it, after which the base counts as walked and gets spare
mounts. That is the next thing to remove. Each child also stores 3.1 MB, which matches the rewritten index.
