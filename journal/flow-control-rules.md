# The rules of flow control, as of release 0.8

[architecture.md](../docs/architecture.md#overload) has the idea, and [overload](overload.md) how it was found. This entry has each rule with its constants and its reason.

## Limits

A node limits how much it has in flight: its reads from the store, its uploads, and its reads from
each peer. A request weighs one, and one more for each 256 KiB, so a block weighs 5 and a pack 17.
A limit stays between 4 and 1,088. A host has one limit for each of these links. A server has a
pair for each shard, and others for its trees, imports and collection. A client has one for each import.

Each transfer has a target, which is six times what it would take on an idle link: the least
latency seen lately, taken as 30 to 500 ms, plus its bytes at 80 MB/s. On S3 that is 260 ms for a
block.

| when a transfer | the limit |
|---|---|
| meets its target, and nothing has gone wrong lately | triples with each round of transfers, while it is in use; if the last trouble was a failure, it grows by a quarter |
| meets its target, soon after trouble | grows by at most one transfer a round |
| misses its target | falls to what the link carries within the target |
| fails | falls by three transfers |

Many hosts behind one full link end at one transfer each. On a full link, starts are staggered by up
to one latency, so that the link does not idle while transfers wait for their first bytes together.

**A store that throttles.** If the store answers 503 or 429 to a node whose limit is already the
least, the node spaces its requests out: by 10 ms at first, 1.4 times as much for each further
refusal, and at most 2 s. That leaves room for commits. The gap is gone 4 s after the last refusal.

**A store that is short of requests or connections.** For 3 s after a refusal, a host asks for whole
packs in place of blocks, and takes the owner of a pack's first block for the owner of all four. A refusal is a
503 or 429, or a repeated failure before the first byte while other transfers are quick.

**Slow connections.** A store whose connections are each slow also misses the target. If fewer
transfers at once are no quicker, the node takes that speed for normal and raises the limit again,
until transfers become a quarter slower still. Such a trial sends no guesses. Failed trials are 10 to
160 s apart. Connections under 0.5 MB/s always count as a full link.

## Order

What does not fit waits in the node, in this order:

1. Commits and heartbeats, which pass no limit.
2. Reads and uploads that a program waits for.
3. Reads for a peer. After a second they count as the node's own, so that they cannot starve.
4. Blocks that a reader has announced, and then guesses.

Work never waits for anything of a lower class, even if that is already in flight. Within a class,
each lease and each import gets an equal share, also at the peer that fetches for it. A block that
several want starts in the earliest of their turns. Two requests may pass the limit if they are tiny
or at most half the size of one in flight, so a small save does not wait for a large one of its own host.

A guess starts only if it fits within the limit, moves up if a reader comes to need it, and is
dropped after 10 s. Any fetch that has not started is dropped a few seconds after its last waiter
has gone.

## Timeouts, retries and hedges

A transfer fails only when it is silent: for 5 s before its answer begins, or for 10 s in the middle
of it. The end of an upload leaves the kernel's buffers unseen, so an upload may be silent for
another 20 s for each megabyte, up to four, and as long again for each upload that began before it. A
page of a listing may take five minutes, as it can in a versioned bucket. Time in a node's own queue does not count while the
queue is moving. After 30 s of failures a read or upload is `unavailable`; a mount then tries again,
and its programs keep waiting.

Retries pause for 4 ms and then twice as long each time, up to 320 ms, plus a random share of as
much again. Each link, and each client's calls, have a budget of one retry for five successes and
one hedge for ten, with a small allowance for when nothing succeeds. A retry beyond the budget takes
the longest pause, and a hedge beyond it is not sent. A transfer is hedged only if it has taken
twice the usual time, nothing of it has arrived, and it is not one of many that are late. The one exception is a small slot
that six or more commits wait for, which is sent twice at once unless the store is slow.

## Busy servers

When all servers restart, every host has saves waiting, and must prove its store again. These rules keep that
from adding to the load.

| rule | how |
|---|---|
| A busy server is not taken for dead | Its pings have [their own thread and connections](../docs/architecture.md#servers). |
| A host [proves its store](../docs/architecture.md#one-store) once | A server checks 64 hosts' proofs at a time. A host shows the same object again to a server that was busy. |
| A store that queues cannot keep a fleet from starting | A host never hedges the write of a proof or a trial. If one gets no answer, the host pauses for a random part of 4 s, doubling to 32 s, and then reads the object. A write that came late counts. |
| Work in progress goes before new calls | A node lets in 256 saves, and 64 calls of each other kind, for each turn of its ready tasks. The others wait unread and at no cost, and are `unavailable` after 5 s. At most 20,000 of one kind wait or run. |
| A flood waits at its source | A Rust client or command that is refused for want of room keeps at most three quarters as many calls of that kind in flight to that server, and at least 64, for the next 2 s. As many again wait in the client, and further ones are `unavailable` there. The refusal has the header `forklog-busy`. |
| Retries make no detour round a busy leader | For 2 s after such a refusal, a host or a Rust client sends its retries to that leader again, and not through another server. |
| Saves go before resumes | A `resume` also waits for the saves that are queued before it. |
| Checkpoints take turns | A server writes three at a time. A shard goes ahead anyway after 4 s, or with four times the usual tail. |
| A lost host is called once | If a host does not answer the revocation of one lease, it gets the others of the next 2 s with the answer to its next heartbeat. |
| A queue uses up no time to live | Terms stand still while a renewal has waited half a second to be let in. |
| Collection leaves connections for commits | A server's collectors together have at most 256 deletes and probes in flight. |
| Waiting saves have bounded memory | Those of over 4 KiB may take 128 MiB together, and further ones are refused unread. Hosts send them again. |
| A host probes for all its saves | Of the calls that one server has failed or left unanswered, one at a time is sent again: four a second if they are refused, and one a second if they meet silence. Any answer releases the others. They take turns in the order in which they failed, so after a failure a sound shard's save can wait behind all those of a closed shard. |
| Heartbeats do not multiply | A slow one is not given up, and its server gets no second one. A host calls the other servers after 2 s, or after twice the time that its last answer took, up to 7 s. |

## Busy peers

A host that is asked for a block which it is still getting says so at once, and the asker waits for
it without taking up its limit. If every host turned to the store whenever a peer was slow, the
store would send each block once for each host. So a slow peer is passed over for the
[next source](../docs/architecture.md#the-cache) only if a program is waiting, the asker finds the
store quick, no other peer is waiting for the store, and the budget for hedges allows it. In an
outage of the store, hosts keep to the owners of the blocks.

A host that learns of a block's owner while its own fetch still waits turns to that owner.

A server gives up on a mount, and places the session again, if the host answers no ping within 0.8 s
or within four times the slowest recent answer of any host, whichever is longer.

A connection to another node is dropped, and its calls fail, when calls have waited on it for 4 s with no sign
of life, even if each gave up sooner. Any byte that arrives is such a sign, and so is an upload that moves. A connection closes after a minute without a call.

## The host cache

A host caches [packs](../docs/format.md#packs) in blocks of 1,088 KiB.

| flag | default | meaning |
|---|---|---|
| `--cache-memory-mib` | 256 | The newest blocks. Transfers under way come on top. |
| `--cache-dir` | none | Keep blocks on disk too, across restarts. |
| `--cache-disk-mib` | 16384 | The least recently used blocks go first. |

The cache leaves a tenth of its file system free, up to 2 GiB, whatever its size is set to. It gives
up old blocks to keep that room when it writes and when a session arrives.

The directory may be deleted, damaged or filled at any time. Every chunk is checked against its
hash, and a wrong one is fetched again from the store.

A block that the host lacks is fetched once, however many mounts wait, from the first of these
that delivers:

1. the host that wrote it, if it is part of a session's recent changes;
2. the block's owner, chosen among the live hosts by rendezvous hashing, which reads the store for
   everyone, serves eight hosts and refers the rest to those;
3. the owner's deputy;
4. the store.

A peer that is [busy](flow-control-rules.md) is waited for. One that is down, silent or wrong, or
that a quick source has overtaken twice in a row, is avoided for 4 to 64 s.

| when | the host fetches ahead |
|---|---|
| a session arrives | the newest 16 blocks of its changes that the host lacks |
| a session arrives that has run on some host, or whose parent has | the next 64 blocks of that host's *working set*: the first 256 blocks of the base that were read there, in that order |
| the third and each later session on a base arrives, less than a minute apart | another eighth of the base: once no read has missed for 3 s, or at once if there is no working set to be had |
| a read misses | from the third miss in an import or a lease's writes, 2, 4, 8, 16 and then 32 blocks, at most that far from the miss |

Guessing stops in an import or a lease's writes once 1.1 GB of it, or half the cache, has been
fetched and not read. Guesses use only [capacity that is idle](flow-control-rules.md).

## What a store's answers mean

| the store says | forklog takes it as |
|---|---|
| 404 `NoSuchKey` | no proof. An object counts as lost only if a listing lacks it too; while it is listed, the read is `unavailable` and is repeated. No other answer means absence |
| `NoSuchBucket`, a wrong region, 405, 501 | `invalid`; but for a pack `unavailable`, so that a save outlasts it |
| 401, 403, an expired or invalid token | `denied`, and logged at most every 10 s; but a skewed clock is `unavailable` |
| a listing that is cut off with no token, or is no listing | `unavailable` |
| 409 or 412 to a conditional write | refused; only a read tells what is there |
| anything else, or [silence](flow-control-rules.md) | `unavailable`; a write may still land at any time |

The client never repeats a write by itself. Reads and writes of packs are safe to repeat, so they
are [queued, retried and hedged](flow-control-rules.md).

Each write carries a signed hash of its body, so the store refuses one that was damaged on the way. A
server sends the cheapest hash that its start-up check saw the store enforce: CRC-64/NVME, else SHA-256, else
MD5. A host makes no such check, and sends both SHA-256 and MD5 (SHA-256 alone to S3 Express).

## What a node lets its callers hold

A call past one of the following is `unavailable`, and may be retried.

| | at most |
|---|---|
| calls of one name in flight on a node | 20,000 |
| archives waiting for a server | 1,024, and over HTTP/2 only 256 MiB of them, each counted at up to 8 MiB. It moves 4 at once by default, of which 2 may be pulls, and one more pull for each registry |
| replies of `ls`, `cat`, `diff`, `export`, `get` and the listings that callers have yet to read | 256 MiB on a server |
| packs of imports that are arriving or being stored | 512 MiB on a server |
| requests of over 4 KiB from clients | on a server, 64 MiB for `put`, `exec` and its input, 32 MiB for renewals, and 128 MiB for all others |
| commands' output that a server has yet to confirm | 64 MiB |
| commands' output and files that servers have yet to take from a host | 64 MiB |
| calls that wait for one command's output | 32 |

A server passes on one `get` at a time to each host, and 64 more among them all, of which one host may have 32. The others wait.

A slow caller keeps its share of these only while nobody else is waiting. After that it is dropped once it is 10 s behind 256 KiB/s for an archive, or 32 KiB/s for a reply or a pack.

A node closes a connection:

| that | after |
|---|---|
| has sent no whole request head | 30 s |
| has no call under way | 90 to 105 s |
| moves under 16 KiB while a request or a reply waits for the caller | 30 to 45 s |
| leaves one request or reply waiting, however busy its other calls are | 5 minutes |

A node takes 100,000 connections, or three quarters of its descriptors if that is fewer. When it has no more, it closes at once those that have made no call in their first second or have been idle for 15 to 30 s, and new ones wait.

A `fork` or `spawn` is one call, however many children it makes. Renewals have an allowance of their own, at the same rate, so a busy client keeps its mounts. Admin and host tokens have no rate, so no client can use up the allowance of heartbeats and appends. A node remembers 16,384 tokens; one that is pushed out, or that outlives a reload of the node's credentials, starts with a full burst.
