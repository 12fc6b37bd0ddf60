# A sandbox for each lease

## Problem

Every fork is at one path, and all shared the machine's `/tmp`, caches and loopback. Fork B's tmux shell ran in fork A, and a build cache gave one fork another's output. A host that was drained under a test run gave exit 1, so a passing candidate was scored as failing. The files were right and the rewards were wrong. The directories that this made private were [not enough](read-only-machine.md).

## Who makes it

| option | |
|---|---|
| runc for each lease | 21 ms to start and 15 for each command in a prototype, and an ordinary user shows as root |
| bubblewrap and `nsenter` | 11 and 3 ms, and no `sudo` |
| the host, at mount time | leases that run nothing would pay, and commands would see the host's mounts and not their caller's |
| **the first command, leaving a small init** | 7 and 2 ms with slirp4netns. Later commands join by `setns`, and keep their caller's terminal, limits and cgroup |

The host keeps only a directory for each lease, in which inits leave their sockets. So an upgrade hands nothing over, and a lease costs no descriptor.

## Telling a preemption from a failure

Asking the mount after a command is not enough, since a pause keeps the mount working until its last save. Watching the host's pidfd is not enough either: a dying host closes its FUSE device before its pidfd fires, and a command can fail in between. So `enter` does both after every command. It asks the mount, and then looks for the lease's directory, which the host renames before it kills anything. Of 1,000 commands that raced pauses, drains, takeovers and killed hosts, 671 were fenced and 329 gave their true code.

The question is an attribute under `system.`, because the kernel checks the file's mode for one under `user.`, and a command may `chmod 0 .`.

## Time limits

A process group misses the children of `timeout` and `setsid`, and an ordinary user has no cgroup. A namespace for each command would serve as a tag, but nested sandboxes shed it, and `--in-place` has none. A subreaper above each command keeps every descendant in both modes, for one more fork. Its price is that `kill -9 -1` kills it, and the command with it.

## Root's rights

Root's command could `umount` the cover over the cluster's tokens. We first took seven capabilities from it, `SYS_ADMIN` among them. That broke `unshare -m` and `mount -t tmpfs`, which the last release allowed, and the list had already been wrong once.

| option | |
|---|---|
| drop capabilities | no `mount`, and each new kernel may need a longer list |
| lock the mounts, and stay the machine's root | not built: `SYS_ADMIN` could mount the disk again, and the rest of the list would stay |
| start the init in a user namespace, as for an ordinary user | not built: it could not leave the other leases' mounts behind, and would copy them all |
| **build the view as the machine's root, then enter a user namespace with an identity map** | the kernel locks every mount of a namespace that is copied for another owner. Root loses `mknod` and other powers over the whole machine |

Two details were not obvious. The network namespace must belong to the user namespace, or root could not bind port 80, and must exist before `/sys` is mounted, so a short-lived child makes both first. The init enters the user namespace only after its `exec`, or root's command could trace it and walk out through its descriptor of the registry.

## Cost

CPU-milliseconds for `enter -- true` in a release build, by cgroup accounting, which leaves out the kernel's workers. The 32-core machine had a load of 150 to 490, and the same figure varied twofold between runs, so compare within a row.

| | `forklog --version` | `--in-place` | first command | later command | memory |
|---|---|---|---|---|---|
| beside 10 mounts, the quickest of four runs | 5.7 | 11.8 | 25.7 | 12.2 | 2.2 MB |
| beside 10, the last run | 8.0 | 15.0 | 43.9 | 18.0 | 2.2 MB |
| beside 3,000, the last run | 6.9 | 14.2 | 59.2 | 18.0 | 2.3 MB |
| beside 3,000, copying the caller's mount namespace | 7.8 | 15.2 | 86.8 | 18.5 | 2.3 MB |

The end of a sandbox takes 3 to 5 ms more. The goals were 15 ms and 2 MB for each child, and no growth with the number of mounts. Later commands do not grow. A first one still reads the mount table, to learn what else the machine has mounted; `listmount` might make that cheaper, and has not been tried. Of the memory, the network takes 0.6 MB, and 0.9 MB is the relocated data of our own binary in the init. Linking it at a fixed address would save that, but give up address randomisation in a daemon that runs as root.

A later profile found no large part to remove. Of a later command, page faults take 30%, the three forks 15% and the dynamic loader 12%. Two cuts took it from 1,520 faults to 1,200 in a debug build: `enter` no longer defines the other subcommands in order to parse its own, and the inner forks skip the allocator's handlers. A first command went from 3,020 to 2,710, with root's user namespace added, and its memory did not change. The goals are still missed. The next steps would be a small program of its own for the init, and one fork fewer.

## Wrong guesses

- We took the sandbox's subnet from a range that is reserved for documentation, and the first package mirror that we tried was in it. It is link-local now.
- We gave an ordinary user a stand-in for `/dev` whenever a lease was mounted below `/dev/shm`. That bound 3,000 devices one by one, and `/dev/ptmx` could open no terminal. The test with tmux failed only while another cluster happened to be there.
- We hid every file that an `AWS_*` variable named, and so hid the machine's certificates.
- Without `SYS_PTRACE`, root could still read the caller's token in the supervisor's `/proc/PID/environ`, until it lost `PERFMON` and `BPF` too. A test found that, before the user namespace replaced the list.
- We asked for a namespace with one mount through `OPEN_TREE_NAMESPACE`, with a silent fallback. Only the measurement beside 3,000 mounts showed that this kernel refuses it. The host now makes one bare namespace, and hands it out with its pidfd.
