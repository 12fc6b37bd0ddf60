# Mounts and git's hook

These are the rules of release 0.8 that lie below [the manual](../../docs/semantics.md), with their reasons.

## Requirements

A host needs `/dev/fuse`. By default it also needs root, Linux 6.1 or later and loop devices, so that [`syncfs`](../../docs/mounts.md#syncfs) saves. `forklog doctor` says what is missing. A host refuses to start if `fs.fuse.default_request_timeout` or `fs.fuse.max_request_timeout` is set, since the kernel would then abort a mount that waits out an outage.

With `--allow-unheard-syncfs` it runs as any user, on Linux 5.15 or later. The mount tests pass on 6.1, 6.12 and 7.3. No other version has been run.

| The host runs as | It mounts with | Who may use a mount |
|---|---|---|
| root | the `mount` system call | anyone whom the files' modes allow |
| an ordinary user | `fusermount3` | that user, or anyone if `/etc/fuse.conf` has `user_allow_other` |

Each mount takes a thread and two file descriptors. A host refuses new mounts once they would use the last quarter of its limit on descriptors, or the last 4,096, or would leave it fewer than eight more threads, so that those it has can always be saved.

### In a container

| A host's pod needs | Because |
|---|---|
| `privileged: true` | It mounts, opens files by their handles, and takes a loop device for each mount. It makes the nodes that its `/dev` lacks. |
| its mount directory as a `hostPath` volume with `mountPropagation: Bidirectional` | Other pods see a mount only if it spreads to the machine. They take the same volume with `HostToContainer`. |
| `hostPID: true`, if programs in other pods use the mounts | Without it the host cannot see those programs. It cannot tell a fatal signal from a handled one, so a program that is killed while it waits out an outage dies only when the outage or its lease ends. |
| a limit on processes that leaves a thread for each mount, and some dozens more | It refuses mounts near the limit. |

### udev

udev probes a loop device each time that one is bound, so a burst of forks starts a worker for every mount. The Debian package has a rule that keeps it off forklog's devices. Anywhere else, and on the machine under a pod, copy `packaging/59-forklog.rules` to `/etc/udev/rules.d`.

## `syncfs`

`syncfs`, `sync -f` and `sync` reach only a host that runs as root and has loop devices. Anywhere else they would return 0 and save nothing. A host tries the call at start-up, and **refuses to start** if the call does not reach it.

| Where `syncfs` does not reach the host | |
|---|---|
| `forklog host`, `forklog cluster up` | exit with code 2 |
| either with `--allow-unheard-syncfs` | starts, and the host logs a warning. Programs must save with `fsync`, as `sync .` does |
| `forklog demo`, `forklog bench` | start, since their commands never call it |
| an upgrade with `SIGUSR2`, without the flag | is refused by its trial. If the loop devices go only after that, the host keeps its mounts and refuses new ones until they are back |

So that the host receives `syncfs`, each mount is of type `fuseblk.forklog` and takes an empty loop device, unless the kernel speaks FUSE 7.47. A machine-wide `sync` then saves every mount, and waits for a host that is frozen or cannot reach its store.

Before Linux 6.18 the kernel never passes the call on, and the host detects it as a write to that loop device. That differs in three ways:

- A program cannot be killed while it waits in `syncfs`. The wait ends with the save or with the lease.
- When a host dies or a lease is lost, the kernel has one error to give, as after a failed write on a local disk. The next `syncfs` gets it, but a later one, or one that waits at the same moment, may return 0 on a descriptor that was already open. `fsync` and `forklog sync` fail every time.
- The kernel logs that error as an I/O error of the loop device.

## `mmap`

After a successful save, a fork holds exactly what the mount shows, however programs mix mappings with other calls.

The host sees an `mmap` write only when the kernel writes its page back. So before every save, including background saves and those of an upgrade, the host has the kernel write back all dirty pages, and makes other changes wait meanwhile. The pages stay cached.

| | |
|---|---|
| an `mmap` write made before a save is asked for | is in that save |
| an `mmap` write followed by a `write`, a rename or any other change | is in every save that has the change |
| `mmap` writes made while a save is writing back | are in that save or the next, page by page, in no order among themselves. A `write` to a page that has unsaved `mmap` writes counts as one of them |
| an `mmap` write with no other change | starts a save within 6 s. Saves then follow every 2 s for as long as each finds new `mmap` writes |
| an `mmap` write during a pause | is in the last save, or the program gets `SIGBUS`. A pause takes all cached pages away before it saves, and reads then fail with `EIO` |
| `mmap` writes past the quota | are kept, and other writes get `EDQUOT` meanwhile. The host cannot refuse an `mmap` write, but it can refuse to supply the page. So once the excess reaches the size of the quota or 1 GiB, whichever is less, holes cannot be read through a file that is open for reading and writing: touching one in a mapping gives `SIGBUS`, and a `read` gives `EDQUOT`. If `mmap` writes add 1 GiB more, as they can to holes that another descriptor has read, no reader gets a page with a hole in it |

On Linux 6.1 and 6.12, a `write` that is refused or killed makes the kernel mark its pages as not yet read. If they have unsaved `mmap` writes, a `read` just after it waits a second and fails with `EINTR`, and the next one succeeds.

An `mmap` write changes the file's `mtime` when its page is written back. Another program's `stat` of the file brings that about, so `make` sees the edit. The thread that opened the file sees the new time after its `msync` or `munmap`, as POSIX requires, or else within 4 s. So does everyone if the mapping is in a process that was only handed the descriptor. A file that is asked about more than 32 times in 0.1 s can show times that are two clock ticks old. A time that is set after an `mmap` write stays. A save takes as long as writing back and uploading the pages that were dirty when it began, however busy the programs are. If they keep more separate ranges dirty than the kernel will queue, it can take as long as writing their mapped files twice. That is 65,535 ranges for a host that runs as root, and about 300 for each gigabyte of the machine's memory for any other.

An ordinary user's host cannot open a mapped file whose mode forbids it to read, so it writes back the whole mount for that file. [The known issues](../../docs/known-issues.md) say when that can hold a save up. Before Linux 6.18, if another call keeps such a file locked for two minutes of a save, the host cannot tell whether it has all the `mmap` writes, and ends the lease.

Three rules keep the kernel's pages and the workspace alike.

| call | rule |
|---|---|
| a write with `O_DIRECT` | It goes through the kernel's cache, at the cost of a second round trip. |
| `fallocate` with `PUNCH_HOLE` or `ZERO_RANGE` | It fails with `EOPNOTSUPP`, because the kernel could write a page's old bytes back into the hole. Write zeros instead. Truncating and seeking still make holes. |
| a write that fails, or whose program is killed | The kernel may keep its bytes in a cached page, so the host has it drop that file's pages. After a kill the host cannot tell which file it was, and drops those of every file written since the last such kill. The next save waits for that. If other calls keep those files locked, an `fsync` drops their pages itself after 5 to 10 s. If they keep 32 locked and more are left, it fails with `EIO`. |

## After a mount ends

A host removes a mount when its lease is paused or lost, and clears dead ones when it starts. That also frees any program that still waits in one, as it may if the host was killed together with its child processes. For this an ordinary user's host needs `/sys/fs/fuse/connections` to be mounted. [semantics.md](../../docs/semantics.md#when-something-fails) has the errors that programs see.

A program that is still inside a removed mount can read nothing, and a touch of a mapping is `SIGBUS`. Before Linux 6.16 it can still open cached files, but not read them. Only the mount of a host that was killed keeps its cached pages.

A lease's path leads to its mount or to nothing. Nothing can be written there that is not in the session:

| Where | What stops a write |
|---|---|
| beside the mount, as by `tar cf ../out.tar .`, or where someone else has unmounted it | The directory is read-only, and also immutable if the host runs as root. To remove one by hand, run `chattr -i` on it first. |
| at the path of a lease that has ended, after `mkdir -p` too | The lease's directory becomes a *tombstone*, a link that leads nowhere. None is ever removed. |

Each tombstone takes an inode. So once the directory of mounts has 50,000, new leases lie two levels deeper, at `<mount dir>/bN/bN/<lease>/files`, and each of those directories becomes one tombstone when all its leases have ended. Always use the path that `resume` gives.

Files that a host finds in a mount's place are moved to `<mount dir>/.leftover-*`, with a warning.

## CPU and memory

Each mount has one thread, which sleeps until the kernel has a request. The kernel's scheduler shares the cores among busy ones. An idle mount is checked for [`mmap` writes](../../docs/semantics.md#mmap) every 4 s while a file is open for reading and writing. Otherwise it uses no CPU. A request that waits for the store or for a save holds up no other.

On a machine with idle cores, waking a core costs several times what serving a request does. The thread avoids that in one of two ways, and does neither on a full host.

| While a mount's requests come from | Its thread |
|---|---|
| one thread, as with `tar x` or `grep -r` | moves to the caller's core at idle priority (`SCHED_IDLE`), and the two take turns. If other work starves it there, it gets its priority and cores back in about 2 ms, and only polls for the next 100 ms. The caller's own cores and priority are never changed. |
| several threads, or a large file that is read in order | polls for 150 µs before it sleeps |

The first way needs a host that has `CAP_SYS_NICE`, can see the caller and may run on its core. Any other host only polls. Neither needs a kernel setting, and `fuse.enable_uring` makes no difference, since a host [does not use io_uring](../idle-hosts.md).

A mount starts with empty kernel caches, and a host does no work ahead for it. Every `open` of a file is a round trip. Each file that a program touches costs another, and about 1 KB of the kernel's memory, which the kernel reclaims when it is short. The bytes that it reads are cached for that mount alone, but siblings share the host's cache of decompressed chunks. Before Linux 6.12.124 a listing does not spare a file that round trip. A listing for `git` makes no inodes for the files, since git wants only their names.

## Memory

Unsaved changes of all mounts share the host's `--unsaved-memory-mib` (512). A session may take more only while it holds less than is still free. So one heavy writer gets half, `n` of them get `1 / (n + 1)` each, and a session that writes little never waits for them. A writer that waits goes at the speed of the store.

Two more budgets are shared by the same rule. Open files that have no name get half of `--unsaved-memory-mib`, for their xattrs and lists of extents; their data is uploaded like any other. Requests that are waiting for room or for a save get twice that setting. No save frees either, so past its share a session is [refused](../../docs/semantics.md#limits) and not slowed. Stores to a mapped file that has no name are always kept. Once they have taken a sixteenth of that setting past the share, a descriptor that can write gets no more pages of such files: a touch of one is `SIGBUS`, and a `read` gives `ENOSPC`. At a quarter of the setting, no descriptor does. Closing the file ends that.

## What gets the hook

| command | with the hook |
|---|---|
| `status`, `add`, `diff-files`, `diff` with no revision | always |
| `commit` | unless there is a `pre-commit` or `post-index-change` hook, a `core.hooksPath` or a `hook.*` setting |
| `diff` with a revision, `diff-index`, `describe`, `checkout`, `switch`, `restore`, `reset`, `stash` | from git 2.43. With any hook, gits from 2.32 to 2.42 can show unchanged files as deleted in these |
| `rm`, `mv` | never, since they edit `.gitmodules` themselves. The index keeps the hook's data |
| any other, such as `merge`, `rebase` and `am` | never, since they can run your programs between looking at a file and changing it |

Git looks at every file, as it does outside forklog, in these cases too:

- `--no-git-hook` was given to `enter` or `run`, or `FORKLOG_NO_GIT_HOOK=1` is in git's environment.
- The index is split or sparse, is over 64 MiB, or has unmerged, `--assume-unchanged` or `--skip-worktree` entries.
- Git was given another git directory, work tree or index, or runs in a linked work tree or a submodule.
- The repository sets its own `core.fsmonitor`, `core.worktree` or `extensions.worktreeConfig`.
- Something is mounted inside the work tree, git works in an overlay of your own over it, or the mount is read-only.
- The host cannot read the process in `/proc`, as when it runs in a PID namespace that does not contain git's.
- Another program replaced the index while git was starting, or git is older than 2.26.

A command that gets plain git and writes the index drops the hook's data from it. The next `git status` looks at everything and puts it back, so run one before you fork.

## What you may notice

- In a mount that has changed nothing, `git status` does not write the index unless it has an entry to refresh. A session that only looks then saves nothing, unless it shows [a file of 0.1.0](../../docs/semantics.md#inode-numbers). If the index's cache of untracked files was made at another path, each such `status` lists every directory.
- `git status` starts no threads to look at files ahead, and `git grep` has one thread if no core is idle when it starts. These outrank `core.preloadIndex` and `grep.threads` in your global settings, but not in the repository's or on the command line.
- Git lists every directory that has something untracked or ignored at or below it, in every `git status`.
- Git sees a store through a mapping that is still open, even where it gets no hook. In a repository that lacks the lines above, it sees one only once [the page is written back](../../docs/semantics.md#mmap).
- The primed cache assumes no global ignore file. With one, git lists every directory until it has written the index once.
- The mount edits an index in place as a program renames it to `.git/index`. It empties the hook's bitmap and wipes the times in the cache of untracked files, and changes no entry. Libraries that keep these extensions without understanding them, such as dulwich and GitPython, are safe for that reason.
- go-git 5.4 cannot read an index that has the hook's extensions, and reports `invalid checksum`. Releases with [its fix](https://github.com/go-git/go-git/pull/1066) of 2024 pass over them. For a program that uses an older one, import without `--refresh-git-index`, or run `FORKLOG_NO_GIT_HOOK=1 git update-index --force-write-index` first, which drops them.

## On an overlay

A session with `--file-system overlay` has the hook too, with these differences:

- A repository gets it only at the path where it was when the lease began. One that is made, copied or moved during a lease gets plain git until the next fork or resume.
- Git itself looks at each tracked file that the lease has written to, and at each that has several names.
- `git status` always makes and removes `index.lock`, so a session that only looks saves a new time for `.git`.
- The host edits an index when the next git starts and before each save, unless a program has it open. Until then it is as git wrote it.
- A program can make a file with one of the reserved names. One that replaces `.git/.forklog-git-hook` is included in place of the hook.
- A store through a mapping moves the file's times at once, as on a local disk.

## How it works

Git reads `.git/.forklog-git-hook` as it starts. The mount makes that file up for each caller, from the caller's arguments and environment in `/proc`. The settings in it name a shell command, which prints another made-up file: the answer. Every other caller gets the settings of plain git.

For each answer the host compares the index with the tree as it is now. It names every entry whose stat data does not prove it clean, and every cached directory that has something untracked. No answer depends on what git was told before, so nothing that a program did to the index can make one wrong. Every name in an answer comes from the index.

Mounts with the same index share what they found in the directories where their trees agree, and those with the same tree share the whole answer. A new index uses what was found for the mount's earlier one, where their entries agree. The caches for that take at most 200 MiB on a host. Reading indexes takes about 128 MiB more at most. A mount runs one question at a time. An upgrade of the host hands over the running gits and their unread answers.

In an overlay the file is a symlink to the lease's own mount at `/dev/.forklog`. The host compares the index with the state from which the lease began, and adds every tracked path that the overlay's upper layer has. So git waits for no save, and no writer is stopped for it.

[The twin](../checker-scenes.md#comparing-git-with-plain-git) compares all this with plain git on a local disk, and [the journal](../git-hook.md) has the designs that lost.
