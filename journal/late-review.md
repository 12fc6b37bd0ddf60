# A late review

One more reading, by someone who had written none of it, with three questions: why did an export
say `corrupt` when nothing was damaged, how can a fork miss a finished write, and what do we assume
of S3 and of our own collector. Each fault below has a test that failed before its fix, unless it
says otherwise.

## Readers that hold nothing

`export S@saved`, racing `delete S` and `gc`, exited 1 with "the store has no pack". Servers already
opened the position again before calling a missing chunk damage, but an export reads its tree in the
client, which did not.

| option | |
|---|---|
| pin the position for the export | Two commits for each look, rights to write for a token that only reads, and a dead client to time out. |
| ask again in the server's `files/chunks` | It cannot tell a compacted root from damage, since it does not know which root the client has. |
| ask again in the client (chosen) | No cost until a read fails. It covers the tar export too, which runs the same client. |

The answer is now `not_found` or `trimmed` if the position has gone, `unavailable` if it is retained
on a new root, and `corrupt` only if it is retained on the same one. A tar export that has begun can
only break off.

`server/tests/sessions/reading.rs` races each reader against a delete, a trim and real damage. `ls`,
`cat`, `diff` and `check` were already right, and a dry-run merge holds its source. `import --from`
pins its base, but a client stopped for over a minute loses the pin, and could then see `corrupt`
before it heard that it was `fenced`. It now asks first. Which it heard first was a matter of
chance, so that test passed once without the fix.

Two first drafts of these tests were wrong. One diff succeeded despite the race, and one import
renewed itself in time. Both are right answers, so the tests now force the order that they need.

## A fork that lacks a finished write

`bench scale` showed one, once, and kept no logs. Three ways to that result were found. All need
overload, and we cannot say which of them, if any, it was.

1. **A lapsed holder got only 2 s.** A host whose heartbeats were late but which was plainly alive,
   and in the middle of the save that the fork had asked for, was given up. A holder now counts as
   gone only if its lease has lapsed *and* it does not answer a ping within 2 s. The price: a fork
   of a frozen holder can take a few seconds longer, and one of a host that answers but can never
   reach a server is `unavailable`. `S@saved` waits for neither.
2. **The "answered" mark was dropped under load.** After answering a resume or a spawn, the leader
   records that its mounts may no longer be moved. If the family's lock took over 5 s, or the shard
   refused writes, that was given up silently, and just then hedged copies of the call are waiting.
   One whose mount call failed would move the session. The caller's writes were then in a fenced
   mount, and a fork flushed the new, empty one. The mark is now retried for as long as the term lasts.
3. **A new leader moved mounts off live hosts.** The mark can also die with its leader. We had
   reasoned that the host must then die too ([fencing-hosts](fencing-hosts.md)), but one failed call
   was enough, which is what a storm showed ([storm-admission](storm-admission.md)). A repeat now
   leaves a lease that it did not grant on a host that still heartbeats, and says `unavailable`. The
   price: if leader and host do both die, the move waits for the host's 7 s to run out.

The mark of 2 and 3 has since been [replaced](fencing-hosts.md#when-the-chosen-host-is-dead) by a proof from
the caller, with no such wait.

Read and found sound:

- A path goes out only after `offered`, and nothing marks that epoch as mounting again, so skipping
  the flush of a lease that is still mounting loses nothing.
- A repeated key skips the flush only when its outcome is stored.
- A host answers `fenced` to a flush only for a lease that can never save again.
- A save's waiters are taken before its cut, and answered after its append.
- A `Fold` rewrites only records whose tail covers all that follows it, so a late or repeated one
  passes over a newer root. A fork copies one recipe under the family's lock.

## What we assume of S3

Checked against the source of `object_store` 0.14.3, and with scripted replies in
`store/tests/replies.rs`. No real bucket was used.

| | |
|---|---|
| paged listings | **A fault.** The library's own stream ends at an empty continuation token, but the page-by-page call that we use hands it on. We sent it back, and a store that took it for "from the start" would be listed for ever, into growing memory. Empty pages were handled. |
| incomplete listings | **A fault.** The library ignores `IsTruncated`, and parses any XML as an empty last page. A store that cut a listing off with no token, or an error sent with status 200, passed for the whole answer. Both are now `unavailable`. |
| expired tokens, skewed clocks | **A fault.** `ExpiredToken` is a 400, and was retried for ever. `RequestTimeTooSkewed` is a 403, and was final, although a machine that wakes from a pause may have it for a moment. |
| foreign objects | The library fails a whole listing for one key with `//` or a control character in it. That stops a pass and deletes nothing, and is left as it is. |
| 409 | A refusal, and not sent again. The log treats every refusal as unclear, and reads the object. |
| errors for single keys of a delete | They come in a 200 reply, and do fail the call. Batches need the library's `md-5` feature, which ours includes. |
| ranges | 416 is an empty read, a short body is `unavailable`, and only `NoSuchKey` is a missing object. |
| ETags | Opaque. A shard's head never has the same bytes twice, so a stale tag cannot match again. |

## Could something live be deleted?

Nothing was found, by reading alone. The cases tried: an upload that opens, or opens and closes,
between a pass's view and its condemning; a deposed pass that thins a pack after its successor did;
a late copy of a whole pack beside its thin one; a reader between the two; a fork during compaction;
a checkpoint's writer reusing a chunk of a deleted pack (it reuses only file data); and a deposed
leader's sweep of checkpoints.

## A server's memory

It rose from 210 to 360 MB over 100 steps of `bench cost`. Every table in a server was read for a
bound. Lease entries, locks, hosts, connections, replaced checkpoints and read-ahead histories are
pruned, staged edits are refused past 256 MiB, metrics are labelled by route, and cached chunks are
copied out of their blocks. Nothing was found that grows without one.

The guess was then the cache of nodes and blocks, which may take 1 GiB. It seemed wrong: with the default
cut to 16 MiB, memory was no lower. These are the servers' resident MB, summed, in
`forklog bench cost --steps 100 --seed 13`, from one run each of a dev build on a shared machine:

| 16 MiB cache, after step | 1 | 20 | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|
| the allocator's defaults | 236 | 317 | 366 | 329 | 355 | 384 |
| `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | 88 | 144 | 155 | 154 | 161 | 168 |

So over half of it is pages that the allocator keeps. The guess about the cache was right after all, and
this run too short to show it: see [server-memory](server-memory.md).
