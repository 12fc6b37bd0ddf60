# Sandboxes

These are the rules of release 0.8 that lie below [the manual](../../docs/sandbox.md), with their reasons.

## The sandbox

*Siblings*, the forks of one session, all have the same fixed path, so a tmux server or a build cache that they shared would confuse their files. Each lease therefore has a sandbox for each user who enters it. The first command makes it, and it ends with the lease or its host.

| | |
|---|---|
| the machine's files | are read-only, and no command can remount them. What is mounted later, by an automounter for example, does not appear |
| the home | has a [layer](../../docs/sandbox.md#writing-outside-the-workspace): it starts as the machine's, less [its credentials](../../docs/security.md#secrets), and its changes are the lease's |
| `/run` | is the lease's. It starts with the machine's directories (up to 256, three deep), the resolver's settings and the name services' sockets |
| `/tmp`, `/var/tmp`, `/dev/shm`, `~/.cache` | are the lease's, and start empty. Each is kept in memory, up to 12% of the machine's, and is not saved |
| processes, System V IPC | are the lease's. A background process lasts from one command to the next |
| file leases | `F_SETLEASE` gives `EAGAIN`, as if another process had the file open |
| limits | `ulimit -m` shows a huge number, by which a time limit finds a command's processes, and setting it changes nothing. Setting a limit of process 1 gives `EPERM` |
| the kernel's keyrings | are [out of reach](../../docs/security.md#secrets) |
| localhost | is the lease's. Connections lead out over IPv4 through `slirp4netns`, but not to the machine's own addresses or to [clouds' metadata addresses](../../docs/containers.md#the-network), and none lead in. Root has no raw sockets and cannot change the routes |
| other leases, and the [cluster's secrets](../../docs/security.md#secrets) | are hidden |
| variables | gain `FORKLOG_SESSION`, `FORKLOG_LEASE` and `FORKLOG_WORKSPACE` (the fixed path). They lose every secret, `TMPDIR`, `TMUX`, `TMUX_TMPDIR`, `XDG_RUNTIME_DIR` and `XDG_CACHE_HOME` |
| `forklog` | `sync` asks the mount. `pause`, `enter` and `run` are `denied`, and other commands have no token |

A read-only file can still be locked, and a socket, a FIFO or a device still leads where it does on the machine. Those that lie in the read-only part are therefore shared with siblings.

Making a sandbox reads the mount table, so a lease's first command is slower on a host with many mounts; later ones are not.

`slirp4netns` starts when a sandbox sends its first packet, which waits some 20 ms for it. Where it is missing, or `/dev/net/tun` cannot be opened, the sandbox has a loopback and nothing more, and its first command warns of that. If it dies, so does the sandbox, and a command is `interrupted`. It outlasts the sandbox for up to 120 s, to deliver what was sent over TCP, and then resets what is left. `forklog doctor` makes a sandbox and says what it lacks.

If the machine has no directory at the fixed path, forklog makes an empty one. If the user may not create it, the command sees a stand-in for the directory above, usually `/`, with all the real entries and the new one. `find / -xdev` then stops there.

A command has a process group of its own, so its `kill 0` reaches no caller. Whatever is sent to the caller's group is passed on, apart from SIGSTOP. Of the signals that are sent to `enter` or `run` alone, SIGTERM, SIGINT and SIGHUP are passed on, and those such as SIGUSR1 and SIGQUIT do nothing. The command gets the terminal once it uses that, or at once if `enter` is a shell's job by itself. While it has the terminal, Ctrl-C reaches only the command, and Ctrl-Z stops the whole job. But a command that has a time limit, or whose output is not the terminal, never stops its caller, so Ctrl-Z then does nothing.

Root's commands run in a user namespace that maps every id to itself. They keep `sudo`, set-id programs and `chown`, and can bind low ports and mount a `tmpfs`, a bind or an overlay. Such a mount lasts as long as the sandbox, and none can uncover what is hidden. A `pivot_root` outside `unshare -m` moves the root of all that is running there. After that, or after a mount over `/`, each later command gets the sandbox's first mounts, and its own last no longer than its processes. Anything that needs privilege over the whole machine fails with `EPERM`: making a device, mounting a disk, `trusted.` attributes, raising a priority or a hard limit, and low ports under `--share-net`. A write also clears a file's set-id bits, as any user's does. Use `--in-place` for these. `/sys` and `/proc/sys` are read-only, as under Docker.

### Changes on the machine

Linux detaches a sandbox's mount when its mount point is removed or replaced outside the sandbox. That happens to the workspace when the directory at its fixed path is cloned afresh, for example. `enter` looks for this before and after each command, and four times a second meanwhile. If the workspace is gone from its path, or [a secret](../../docs/security.md#secrets) has become visible, it ends the sandbox and the command is `interrupted`. The next command makes a new sandbox. No check is made while only background processes run.

### Writing outside the workspace

A command that writes anywhere else gets `Read-only file system`. Say what should become of those writes:

| flag | writes to the path | for example |
|---|---|---|
| `--private PATH` | go to a layer that only this lease sees | `--private /usr/local` for `pip install` as root, or `--private /` for `apt-get install` |
| `--share PATH` | reach the machine, and every sibling that shares it | a directory of results, `~/.cache/huggingface`, or a socket in `/run` or the home |

```sh
forklog enter "$mount" --private / -- pg_ctlcluster 15 main start
forklog run "$session" --share /srv/results -- cp report.xml "/srv/results/$session.xml"
```

The most specific path decides, so `--share / --private /usr` keeps `/usr` private. `/run` and the temporary directories stay the lease's unless they are named themselves. A path at or below the fixed path is the workspace's, and naming it exits with 2.

A program on the machine could replace the fixed path or [a secret](../../docs/security.md#secrets) while a command runs. So if a directory leads to the fixed path or holds a secret, only its existing entries are shared, and no new ones can be made in it. The command exits with 2 instead if `--share` names that directory itself, if the directory is a home or has over 400 entries, or if you use `--spec`. `/` is exempt from that refusal.

Share only what does not depend on a workspace's path. `--share-net` uses the machine's network, for a model server or a proxy on the machine; siblings then share ports.

A lease's first command fixes what is shared and private. A later one gets the same, and exits with 2 if it asks for more.

### Layers

A layer is a writable overlay on one of the machine's directories, and ends with the lease. It is not saved, so a fork or a resume starts from the machine's files again. Keep what must last in the workspace, or make the whole system the workspace with an [image](../../docs/images.md).

- A sandbox's layers share one disk, a sparse file in the host's `--cache-dir`. It holds what the host's `--quota-mib` and `--quota-inodes` allow, and then gives `No space left on device`. If the host's own disk fails a write, as when it is full, the sandbox is ended and a command is `interrupted`. So that the host hears of every such failure, `O_DIRECT` goes through the cache there.
- A host that cannot make disks, since it is not root or lacks loop devices or `mkfs.ext4`, says so in its log. Layers are then kept in memory, under the same quota and at most an eighth of the machine's.
- A socket of the machine's refuses connections under a layer. Name it with `--share`.
- What changes on the machine while the lease lasts may not show through.
- The first command's home and its caller's get a layer. So does a later command's home, unless something is mounted or hidden below it.
- Where the kernel can make no layer, as on top of two stacked overlays, the path is read-only. It is never shared instead.

### Ordinary users

An ordinary user's sandbox needs a user namespace. In it, `sudo` gains no privilege, and other users' files show as `nobody`'s, with the same access as before. Leases below `/dev/shm`, or below a shared directory that the user can write to, stay in the mount table, covered, until they end.

The kernel limits an ordinary user's layers:

- A file or directory of another user or group cannot be changed in one, so `--private /usr` is of use only to root.
- `rename` of a directory that came from the machine gives `EXDEV`. `mv` then copies it.
- A directory with a mount below it is split: each of its directories gets a layer of its own, and cannot be renamed or removed. Its files are copied, up to 1 MiB each and 8 MiB in all, and the rest are read-only. So is a directory of over 400 entries. For this reason `forklog cluster up` keeps an ordinary user's mounts in `/var/tmp`, and not in the home.

Ubuntu 24.04 allows user namespaces only to programs with an AppArmor profile. The package installs one for `/usr/bin/forklog`. For another path, copy `packaging/apparmor-profile` to `/etc/apparmor.d/forklog`, change the path in it, and load it with `apparmor_parser -r`.

Where no sandbox can be made, as on a machine without user namespaces, or in a container without `CAP_SYS_ADMIN` or with parts of `/proc` masked, both commands say so and exit with 2.

## Secrets

| secret | is sent to |
|---|---|
| a server's admin token | the servers in the roster, and a server that asks to join, with `server/*` calls only |
| a server's `host-token` | hosts. A server that lacks one does not start |
| a host's token | servers and other hosts |
| a client's token | the servers that it was given. `forklog cluster` also shows it to the hosts of a cluster on this machine |
| the bucket's secret key | nobody: requests are only signed with it |

A path that is named by `--hide`, a flag or a variable stays hidden if it is made later, or replaced, as a token is at its renewal. For that, a sandbox keeps the entries that each directory above it had when the sandbox was made, and shows none that the machine adds or replaces there. So give secrets a directory of their own.

So it is under a wider `--share`. A home, or a directory that `--share` names itself, has to stay the machine's, so a sandbox that would share one with a secret in it [is refused](../../docs/sandbox.md#writing-outside-the-workspace). So is any sandbox with a secret in a read-only directory that has over 400 entries, or that the user can enter but not list. The cover does not hold when one of forklog's own directories is replaced, or when a directory that leads to a secret is replaced inside one that is shared, has over 400 entries or cannot be listed. If a secret comes to show in such a way, the sandbox [is ended](../../docs/security.md#secrets), and a process in it may have read the secret by then.

A command cannot type on its caller's terminal with `TIOCSTI` or `TIOCLINUX`, nor reach the kernel's keyrings: as under Docker, `add_key`, `request_key` and `keyctl` fail with `EPERM`. The same holds for `--in-place --user`, if the caller has `CAP_SYS_ADMIN`.
