# Telling an outage from a full link and from lone errors

## Problem

[The price of waiting](price-of-waiting.md) left two kinds of wait to the host's belief that a service was failing: a busy command's, and those by which the adapters void a trial. That belief was wrong in both directions.

- A lease's own pack sat in a link's buffers for 2 s, which counted as an outage. A busy loop with a limit of 10 s was `interrupted`, so an agent could void its 0.
- A store failed every upload at first, and each retry succeeded. No wait lasted 1 s, so none counted, and a test that ran out of its own time was scored.

## Silence

An agent can cause silence, so silence alone is no evidence. Once a service has been silent for 0.5 s, the host looks for a sign of life twice a second, and each one starts the silence afresh.

| what is silent | the sign of life |
|---|---|
| uploads | the store takes a write of 4 KiB |
| reads | it answers a small read |
| reads through a peer | the peer says that its own reads are not failing |
| anything | a new connection to the store has a round trip of over 250 ms. That explains eight round trips of silence, and no more |

A failed request outweighs every sign, and counts from the last real answer.

A small write was [tried once before, and taken out](bugs/stalled-uploads-time-out.md), since a store that stalled only large uploads then timed a command out. Two things differ now. An idle command is excused by its price whatever the host believes. And a stalled upload is given up after 5 s, plus 1 s for each 50 KB that may be in buffers, which is a failure and gives all that time back.

| option that lost, by reasoning | what goes wrong |
|---|---|
| let an upload be silent for as long as 50 KB/s would need, with no probe | a frozen store goes unnoticed for 26 s behind 1 MiB |
| excuse no silence while the lease has much to save | the same, without end |
| count only the waits of the command's own threads | `dd & while :; do :; done` still voids its timeout |

The adapters timed a call of their own through the host's link, so a queue of 250 ms there counted as a slow store, and one of 1.5 s as a silence. Checking only slow probes again without the host left the second case. So they now time `show`, which stops at the server and the store, and ask the host only for its own count. That doubles a trial's probes, to four calls a second.

## Errors

Time that is lost to failed attempts now counts once it runs 1 s ahead of a quarter of the time that passes, however short each wait is. Lone errors stay below that. A leader says in each append's answer how much it lost to the store's errors, and so does a peer that fetched a block, because the host would see their retries only as latency.

A loop of `fsync`s ran for 10 s, once each, on a debug build and a busy machine.

| the store fails | `outage_seconds` |
|---|---|
| each pack once, or each slot once, before the change | none |
| each pack twice | 8.7 |
| each slot five times, which only the leader sees | 7.8 |

Counting the failures of the host's fixed read was considered first. It needs nothing of other nodes, but misses a store that throttles only writes or only one prefix, as S3 does.

## What is left

- A store that stalls only large uploads, and lets each through before it is given up, is taken for a narrow link. [Nothing tells them apart](bugs/buffered-packs-show-no-progress.md), so one of the two must be misjudged, and this is the one that an agent cannot bring about.
- Errors that take under a quarter of a lease's time are latency. Some threshold is needed, since every store fails a request now and then.
- A cut between the servers and a host that ends before any call fails, which takes 4 s, is latency to the adapters.
