# Leads that nobody has followed yet

The independent tests saw each of these once, or only read it in the code. None has been repeated with a control.

| part | lead |
|---|---|
| leases | On a store that allows 10 or 20 requests a second, a dead host's lease did not lapse within a minute. That may be mere overload |
| leases | By reading, a repeat whose commit fails may mark as unknown to its host a lease that a dropped copy had mounted |
| servers | A `sync` took 4.4 s in 2 of 6 rounds in which a thawed server's split healed |
| placement | By reading, a reload that lowers one host's `--capacity` leaves others idle |
| saves | `sync --timeout 3` gave up on a store of 2 MB/s, probably because socket buffers hide progress |
| namespaces | An admin's `import --from` or `commit` shares a team's bytes, although security.md says that namespaces share none |
| local clusters | The new program's `cluster up` exits 0 over running nodes of 0.6, and upgrades nothing |
| gVisor | Its tasks on the host grew from 366 to 555 over 2,010 quick commands |
| adapters | A download from a running container may tear a busy SQLite database |

Store keys that are limited by prefix, systemd and the rotation of the signing key were not tried on this release.
