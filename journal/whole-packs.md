# Whole packs from a store that refuses requests

## Problem

Under a limit on requests or on connections, `bench overload` got 55 to 71% of what the limit allows
with one block for each request. Spacing left the store idle for 14% of the time, and repeated or short
requests took 10%. Some of that is the price of leaving room for commits, and cannot go.

So each request has to bring more. A pack is four blocks. It costs the same one request, and at S3's
latency it holds a connection for 74 ms where a block takes 41. The roofline is then 3.8 times the
benchmark's "limit" for requests, and 2.1 times for connections.

## What each change gave

`forklog bench overload --scale full`, on a machine that other work kept at three times its cores. A
share over 1 means more than blocks could ever bring.

| | requests | connections |
|---|---|---|
| before | 0.64 | 0.65 |
| a burst of refusals widens the gap once | 0.71 | 0.71 |
| and whole packs after a 503, with owners always by pack | 1.23 | 0.69 |
| with owners by pack only meanwhile | 1.98 | 0.73 |
| and after closed connections too (kept), three runs | 1.50, 2.11, 2.16 | 1.07, 1.00, 0.72 |

The other rows are one run each. The second change cannot affect connections, so that column shows a noise of 0.06.

A bystander's p99 was at most 0.73 s, and reads were normal again after at most 2.6 s, since a host
goes on asking for packs for 3 s. The shares under a limit on bandwidth stayed at 0.89 to 0.99.

## Wrong turns

**Owners by pack, always.** One host must own all of a pack, or four would each fetch it. Making that
the rule failed `guesses_give_way_to_reads_and_are_dropped`, for a real reason. With a quarter as many
units to share out, one of two hosts owned nothing of the first reads, never learned that the link was
slow, and then started a dozen guesses at once. A read took 6.4 s where 2.6 are allowed. Now owners go by pack only
while the host is being refused. Hosts can disagree about that, so only the pack's owner fetches all
of it, and any other host that is asked fetches the one block.

**Only a 503 counts.** A store that is short of connections just closes them, and that case gained
nothing. Counting every failure was not built: after an outage on a narrow link it would ask for four times the bytes.
A closed connection counts if there has been other trouble lately, and a large transfer was quick within
the last second.

The pack's request is an ordinary shared fetch, which its blocks' fetches join. So it has their
urgency and their tenants' turns, and is dropped when they all have gone, with no rules of its own.

## What is left

One run in three missed the goal of 0.8 for connections, and we did not find out why. A quick transfer is part of
the rule, and the busy machine may have had too few. Otherwise the gap to the roofline is about a half. The first requests are for blocks, a host that has not been
refused for 3 s goes back to them, and each refusal of a pack takes three packs off the limit. A reader
of scattered small files gets four times the bytes that it needs, which under a limit on connections is slower for
it. That case was not measured.
