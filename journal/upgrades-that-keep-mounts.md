# Upgrades that keep their mounts

## The last save was of a state that never existed

A hand-over flushed mapped pages, stopped reading requests, answered those that it had, and saved. A
program could store, and then have a write answered, between the flush and the stop. That position stayed
forkable, and was the head if the new program failed.

| option | verdict |
|---|---|
| Stop reading first, and then flush | The flush needs us to read its write-backs, which share the queue. |
| Hand over unsaved changes | A successor that fails would lose them, and the format would hold all of a view. |
| `NOTIFY_RESEND` for the requests that wait | Needs Linux 6.9. |
| **An ordinary cut that freezes the workspace; hand over the waiting requests as bytes** | Chosen. |

Every operation could already be dropped while it waits, so this replaced the parking of holes with
less code. A hand-over also no longer waits for a cold read or for someone's `fsync`.

A mount with busy mappings takes seconds for each save, and its neighbours used to stand frozen meanwhile.
All mounts now save once while their programs run, and those that took over 0.5 s are frozen first. Beside
three busy 64 MiB mappings on a loaded machine, three upgrades took 7 to 12 s and a neighbour's longest `fsync` 1.3 to 1.9 s.

## Finding out first

The old program ran the new one with `--check`, which looked only at settings. An unusable cache directory
passed it and then ended every mount. A cache now does without its disk, and the trial makes a mount.

The check said nothing about the format of the hand-over. The running host now offers its format, and the
new program must answer in words, because 0.1.0 exits with 0 whatever it is offered. In the other direction
0.1.0 makes no offer, so the new program recognises it as a parent with the same arguments, and refuses.

We did not try to adopt the mounts of 0.1.0. Their kernels have cached the old inode numbers and agreed to
other features, and the servers refuse that version's hosts anyway.

A mount that someone had unmounted lazily used to end at the upgrade, although containers may still have it
bound. That upgrade is now refused. The host counts failed hand-overs and keeps the last reason, and counts a
successful one only once every mount is served again. So the command neither waits out its timeout nor exits
with 0 after a loss.
