# Limits belong to the session

## Problem

Memory and network were flags of a host, and cores had no limit. On three hosts that differed in `--runtime` and `--container-network`, the 16 children of one fork got three kinds of container: some online, some offline, and some that could run nothing. A trainer compares siblings' rewards, so that is noise with no error.

## Where the defaults come from

| option | why not |
|---|---|
| constants, with server flags to change them | a cluster whose hosts had `--container-network` or `--container-memory-mib=16384` would lose them silently at the upgrade, and one with 256 MiB would refuse every session |
| the least that any host offers | one small or misconfigured host would change every new session |
| **server flags, or else the commonest kind of host** | chosen. Released flags keep their effect, and the default is one that some host can give. Odd hosts are passed over |

Cores default to 4, not to the host's count. With the count, a session made on 64 cores could never resume on a fleet of 32, and a time limit would mean something else on each size of host. A host's maximum first came from its own affinity, and pinning the host process to one core then refused the sessions that it already had.

## Where they are stored

A default has to be fixed before two siblings can resume, and sessions of older releases have none. With a row for each session, two old siblings would get theirs at different times. So the defaults are in the family's row, written by `create` or by the first resume that knows a host with a runtime. A session has a row only for what was asked, and a storm of plain forks writes nothing more than before.

An older server must not fork or resume such a session, since it would drop the limits. Raising the roster's version stops no server that is running. We looked for a row that an older server reads, and refuses if its version byte is higher:

| row | why not |
|---|---|
| the session's | appends read it, so a shard that fell to an older server could not save |
| the lease's terms | a plain `fork` does not read it, and its children would have no limits |
| **the family's** | chosen. Fork, resume, delete and collection read it, and append and pause do not. The refusal is `unavailable`, so a client waits for the upgrade |

A cluster with no runtime and no limits never writes the new version.

## How they reach a host

The grant would be the natural place, but it is part of what a host hands over in an upgrade. They travel with each `exec` instead, at the cost of two cached rows. The host checks them against its own flags, which an upgrade can change under a lease.

Servers learn a host's offer from bytes after the end of its heartbeat, which postcard's older readers ignore. A call of its own would have left a moment in which a host is known and its offer is not. In a relayed batch nothing is last but the last, so the offers go in a second list.

## What stays

The limit on processes [came later](bugs/process-limit-is-the-hosts.md). `enter` has no limits.
