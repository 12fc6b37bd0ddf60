# A read-only machine, with layers

## Problem

A sandbox had its own temporary directories and `~/.cache`, and shared everything else. Two forks started PostgreSQL, the second took over the socket in `/run`, and the first one's table was made in the second's database. One fork imported what another had installed with `pip`. This was the second list of places that had failed, so the rule is now the other way round: nothing is shared unless the caller names it.

## Read-only by construction

Each copy of a machine's mount is made read-only while it is still detached, by one `mount_setattr` for the whole tree below it. That call also makes it private, which used to take a call of its own. Whatever is writable goes on top. A step that fails or is passed over therefore leaves a path read-only, and no error path can share it.

Root's commands already ran in a user namespace that had copied the finished view, and the kernel locks the read-only flag of such a copy. An ordinary user's commands have no capability after their `exec`. That left a root without `CAP_SYS_ADMIN`, which makes its sandbox as an ordinary user does and then has every capability in it. It now enters a second user namespace.

Three exceptions were not obvious:

- `/dev/pts` stays writable. No file can be made there, and `sudo` changes the owner of its terminal.
- User 0 of any namespace may write most of `/proc/sys`, so that is covered with a read-only bind. The kernel then refuses a nested sandbox its own `/proc`, unless the namespace has one with nothing on it. One lies under the cover.
- `/run/systemd/system` is left out of the fresh `/run`. With it, `service` and `pg_ctlcluster` ask a systemd that they cannot reach.

Mounts beside the leases used to be copied one by one. A read-only view copies the highest directory that has no lease in it, so a container engine's thousands of mounts cost three calls. A mount that goes while the view is made is passed over; before, the whole start was tried five times, whatever its error.

## Where a layer's changes go

They must be on disk, under a quota, and gone when the lease ends, even if the host is killed.

| option | |
|---|---|
| a `tmpfs` | nearly free, and bounded, but sixteen installs of a large package would take the host's memory |
| a directory in the cache, which the host measures now and then | nearly free, but one `fallocate` fills the disk between two looks, and a crash leaves files to sweep |
| project quotas on the host's file system | most are not mounted with them |
| one loop disk for the host, with a project quota for each lease | not built. It should be the cheapest, but needs quota formats in the kernel, and a sweep, and one I/O error would stop every lease |
| **a nameless sparse file for each sandbox, holding ext4** | the kernel keeps the quota and frees the space. Nothing is swept, and an upgrade hands nothing over |

`mkfs.ext4` takes 3 to 7 ms and a process, so the host runs it once and keeps the blocks that are not zero. Medians of 21 in a prototype, in ms, on a machine with a load of 7:

| quota | blocks | write them | loop device | mount | three `mkdir`s | CPU to make | CPU to end |
|---|---|---|---|---|---|---|---|
| 64 GiB | 44 | 0.5 | 2.4 | 2.4 | 1.9 | 4.6 | 2.9 |
| 8 GiB | 13 | 0.2 | 1.1 | 1.3 | 1.5 | 2.6 | 1.7 |

ext4 spreads the directories of its root over block groups, so all layers now lie below one. Each disk also has a kernel thread. The host makes the disk while the sandbox reads the mount table and its network starts. If this cost comes to matter, the next steps are spare disks, and then the one disk with project quotas.

The host makes the disks, and not the first command, because an ordinary user may not mount ext4 but may attach a mount that root passes over a socket. A host that is not root has none to give, and there we chose the quota over the disk: its layers are in a `tmpfs`.

## Ordinary users

Overlayfs refuses a lower directory with a locked mount below it, and `open_tree` refuses to copy one by the same test. So the plan learns from the copy whether a layer is possible, and otherwise splits the directory. Splitting costs an overlay for each entry and makes them mount points, so a local cluster keeps an ordinary user's mounts out of the home.

A later command may bring another home, and gets a layer as it joins. In an ordinary user's sandbox the covers over secrets are not locked, so an overlay would have been allowed, and would have shown what is under them. A later home with any mount below it stays read-only.

## What is hidden

Python's `run(env=…)` gave those variables to `enter`, which then did not know of the trainer's token file. Listing the variables that `enter` needs would have been one more list. It now keeps its caller's, and reads the command's from a descriptor, since a command line is public. `workspace.command()` cannot know how it will be run, so it names the secret files on its line.

## Explaining a refused write

The kernel tells only the command, whose streams `enter` does not read. Python has the output, and warns when a failed command printed the error. The command line adds a note when the first command of a sandbox fails on a terminal, and never for a script. Watching system calls would be exact, but would slow every command.

## Wrong guesses

- We took `mkfs.ext4` on a file in memory to touch nothing else. It looks at every mount point, so an upgraded host waited for ever on the mounts that it was about to serve. A test of upgrades found that. It is now told not to look, and runs beside the host's start.
- We put all block groups in one flex group (`-G 4096`), to have fewer blocks to copy, and did not measure it. The first `mkdir` then took 13 ms. With 64 groups in each it takes 1.9 ms, and the blocks are as few. With the default of 16 it takes 0.9 ms, but making and ending the disk take 5 ms more.
- We gave `~/.cache` a mount only where the machine had one, as a layer would hide the rest. Programs that had always found the directory there then failed.
- Tests told each other of progress through files in the home. Under a layer one side never saw them, and waited for ever. Users' scripts will do the same, so the upgrade step names the home.
