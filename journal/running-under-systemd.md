# Running under systemd

## The problem

A host's mounts live in its process, so anything that ends the process by accident breaks every
program in them. The units had been written but never run. We ran the Debian package under systemd
252, in a container made by `debootstrap` and booted by `systemd-nspawn`, with a program of another
user appending and syncing in a mount throughout.

## What broke

**Reloads in a row killed the host.** `exec` resets a caught signal to its default, which for SIGUSR2
is death, and `systemctl reload` returns before the hand-over is done.

| option | against |
|---|---|
| `Type=notify-reload`, so that systemd waits | needs systemd 253, and does nothing for a plain `kill` |
| block the signal across the `exec` | every thread and child of the new program inherits the mask |
| ignore it across the `exec` (chosen) | a request in those few milliseconds is dropped. The program file has only just been read, so little is lost |

**A typing error in the configuration would have lost every mount at the next reload.** The trial
before the `exec` ran only `--version`. It now runs the whole command line with `--check`, which
reads the settings, the credentials and the store's keys. The unit runs the same check first, so that
`systemctl reload` itself fails. It cannot tell whether a changed port is free.

**Credentials copied as root were not picked up by a server,** which runs as `forklog`. It kept the
old ones and said so only in its log. The guide now gives the command.

By reading, we also lifted systemd's limit of five starts in ten seconds, past which it gives up on
a unit for good, and made a purge remove the cache.

## What held

Mounts are visible to other services and users. The writer ran without a gap through a package
upgrade, 40 reloads in a row, a refused reload, and a server's crash and restart. After SIGKILL the
host was restarted, cleared its dead mount, and had every synced line. `stop` and a shutdown of the
machine saved an unsynced write and released the lease.

Stopping the only server before the host makes the host wait out its 30 s. The units are ordered for
a shutdown, but `systemctl stop` with two names makes two separate jobs.
