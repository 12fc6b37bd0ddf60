# One shared mount for each image

## Problem

`exec --image` unpacked the whole base onto the host's disk, and the kernel read that copy with no check. To notice damage, the host walked the copy before each lease, and the shim walked it again after each command. A walk sees only what `stat` shows, so bytes that the disk itself had changed were run and scored. `test_damage_by_the_disk_itself_is_not_scored` showed that.

## Options

| option | why not |
|---|---|
| Read every byte after each command. | It costs each command the time to hash the image, and misses a byte that is wrong once and then right. |
| fs-verity or dm-verity on the copy | It needs a file system or a device that the operator must prepare, and the first command still waits for the whole image. |
| A lazy mount for each lease | Siblings would stop sharing the image's pages, which is the reason to use `--image`. |
| **One lazy, read-only FUSE mount for all leases** | Chosen. Every chunk is checked against its hash on its way into the page cache, so there is nothing to look for afterwards. |

The first three were rejected by reasoning, and not built.

## Design

The mount, called a *lower*, is the usual connection over a read-only workspace. The copy gave five things for free, which the lower has to provide.

- **It outlives its base.** Before the server names an image to a host, the lease's family pins that base through the shard's mirror, as `create` does for its own. That is one commit for each family and image, and no new kind of row. The pin lasts as long as the family. One that ended with the lease would free a deleted image sooner, at the price of a commit for every lease and a collection of the whole family after it.
- **It outlives an upgrade.** Its device and its waiting requests are handed over. It is frozen after all the leases, since a program can wait in it while holding a lock that a lease's last save needs.
- **Its waits are excused, and its damage is reported.** The kernel reads a shared page once for everybody who wants it, so both count for every lease that uses the lower. A sibling's wait can therefore give an idle command some extra time, but no command is charged for an outage.
- **No other user can reach it.** It is in no mount table. Since Linux 5.15 a FUSE device can be mounted again, and the new mount shares the superblock. The host does that for each shim and sends the descriptor. A dead host leaves nothing to clear.
- **It is bounded.** Each lease has one at most, and four unused ones are kept.

Namespaces share no lower, even for one base.

## What is weaker

A command can now wait for the store when it first reads a file of its image, as it always could in a workspace. If two leases wait in the same lookup, the second cannot be killed until the store answers. The end of a lease does not wait for such a process.
