# A twin directory as the reference for git

## The problem

The first hook had a random test that passed on five versions of git, and the hook still gave wrong
answers in a dozen ways. That test compared `git status` with a `git status` that used no hook, in the
same repository. Once a wrong `git add -A` has happened, both read the same wrong index and agree. It
also tried only what the hook's author had thought of, and took a conflict in `.git/index` as allowed.

## The choice

| reference | |
|---|---|
| the same repository without the hook | misses whatever a wrong answer has already done |
| a model of git | would have the faults of our own understanding |
| **plain git in a twin directory** | needs no understanding, but plain git is not deterministic |

The comparison was written from the design's rules, without reading the hook.

## Making plain git agree with itself

Git compares times in whole seconds, so two runs of one script can differ. Running each seed again and
ignoring what does not repeat would also hide the hook's own races, such as the uninitialised `stat` of
gits before 2.42.1. So each step is made independent of timing instead:

- Every write has a size that the file never had, or is meant to keep the size.
- An edit that restores the mtime waits for the next second, so that the ctime differs.
- Git writes the index just before a library does. Libraries do not mark racily clean entries, and
  GitPython keeps a stale cache of trees.
- Commands that turn the untracked cache on run only in the workspace. The cache trusts directory
  times, and would make the twin wrong.

A control run of 700 seeds with the hook off then showed three sources of noise that I had not
foreseen: the threads of `git grep` (15 seeds), a warning that depends on the order of `readdir` (1),
and a lock that git left when it crashed (1).

Longer runs showed rarer ones. One looked like a lost edit: a same-second edit that `git status`
showed once and never again. Plain git on ext4 does the same when the index is written in between under
another owner or work tree, since it marks a racily clean entry only if the `stat` matches. Git now
writes the index before such a step. `core.ignoreStat` with `git add -A` flags whichever entries happen
to be racy, so it is used on one file.

Two more differed with the hook off as well, which pointed at the mount. Neither was the mount's:

- **Seed 1242, in 3 runs of 6.** `git checkout` and `git apply` replaced a file in one second and kept
  its size, and `git -c core.checkStat=minimal status` later saw the edit only in the twin. Git marks a
  racily clean entry only if the whole `stat` matches, which it does if the new file gets the old inode
  number. A workspace gave a new number every time, and ext4 reused the old one in just those 3 runs. On
  ext4 alone, the same commands lost the edit in 2 runs of 4, and in 4 of 4 with the old file held open.
  Recent edits now get a time of their own before that setting is turned on. The edit that comes with
  the setting, and those under it, are left as they are.
- **Seed 6235, every time.** The source of a merge had only touched a file. Times are no part of a path,
  so the merge rightly kept the target's, but the twin replayed the `touch`. The status after a merge
  had always hidden this by refreshing the entry. Here the file lay behind a linked directory, which
  `git status` takes for deleted and `git reset --hard` looks through, so only the twin wrote it again.
  On ext4 alone the `touch` makes the same difference. Both sides now touch such a file once the merge
  has been compared.

Seed 11661 differed once, and not in 6 more runs: the twin warned twice of a bad line in
`.gitattributes`, and the workspace once. An edit had put a number before the pattern. Git reads the
attributes only when it has to read a racily clean file. On ext4 alone, the same commands warn twice,
once or never, according to where a second ends, and a workspace with the same pauses does likewise.
The two edits that can put other text into that file now spare it. Filtering the warning out would have
been shorter, but then not every word would be compared.

Seed 30208 differed every time, by one repeat of a warning about a loop of links. The twin of a fork is
a `cp -a`, in which every entry is stale, so `git diff HEAD` read more files and looked for attributes
more often. On ext4 the original warned 7 times and its copy 8. The workspace warned 7 times, with the
hook or without. The copy's index is now refreshed first.

In seed 30672, git 2.34 moved a file out of an autostash's way, to a name from `mkstemp`. The twin's
name also changed from run to run. That step now gives such a file a fixed name on both sides.

Each of these runs had new seeds, a debug build, and gits 2.34.1, 2.39.5 and 2.56.0 in turn:

| build | comparison | seeds | differ | broke off |
|---|---|---|---|---|
| 56e117e | aeced13 | 2,000 from 10001 | 1 (11661) | 0 |
| 9f18dd8 | cb775c6 | from 20001, stopped with 887 begun | 0 | 4, by the sandbox's fault below |
| cf124b4 | cf124b4 | 2,000 from 30001 | 2 (30208, 30672) | 0 |
| cf124b4 | a55fb2f | 450 from 40001 | 0 | 0 |
| cf124b4 | add7333 | 120 from 50001 | 0 | 0 |

So no single run of 2,000 has been free of differences, though none of these was forklog's. At about
one in 1,800 seeds, more such noise is likely. Show each new one on ext4 alone before changing a step.

## Showing that it can fail

Against the hook of 06c1d01, 49 of 60 seeds differ. Leaving out its false conflicts and its warning
about the untracked cache, 24 of 90 still do.

Counting what the hook spared, from git's own trace, caught two faults in the comparison itself. It
first cleared the variables that carried the old hook's settings. Later every repository had an
`[include]`, for which the new hook rightly gives plain git. Both times most seeds passed and proved
nothing. A count of successful writes likewise showed that GitPython was refusing nearly every index,
because of one name that is not UTF-8.

## What it found

In the first version of the checked hook:

- Git 2.56 takes FUSE for a remote file system, warns, and ignores the hook.
- After a library removed an entry, every command outside the hook's short list aborted.
- `git commit` asks the hook before it runs `pre-commit`, and then reported a clean tree.
- The hook vouched for entries with another owner, so `git status` never refreshed them and a later
  `git switch` refused to run.
- `git config --unset core.untrackedCache` left the cache on in an export.
- The hook never answered in the sandbox of an ordinary user's cluster.
- `git mv` and `git rm` of a submodule edit `.gitmodules` after asking the hook, and left it unstaged.

In the mount:

- A store through a mapping that is still open does not move the mtime until it is written back. ext4
  moves it at the first store. POSIX allows either, so the step first called `msync`. That was a
  mistake: it hid that git missed such an edit whenever the hook did not answer. The system was fixed,
  and the step no longer calls it.

In the sandbox:

- `enter` failed in 4 of 887 seeds, while other clusters on the machine were being removed. A sandbox
  covers every host's directory of mounts, and one went away between the look and the mount. Delaying
  that mount with `strace` made the failure certain. A directory that is gone now needs no cover.
