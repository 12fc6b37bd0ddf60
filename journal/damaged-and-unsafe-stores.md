# Damaged and unsafe stores

## A lost log looked like a new cluster

A missing head meant "new shard", and a missing slot meant "end of the log". Delete `log/`, and the
servers started happily with empty shards. The next survey then found packs that no row named, and
deleted them all. A mistake that a restore could have mended became a loss.

| evidence that a shard is not new | catches | cost |
|---|---|---|
| The roster lists it as started | a lost head, even with nothing else left of the shard | one GET before a takeover; one roster write at a cluster's birth |
| It has a pack, or a slot that is no fence | a lost head where the roster is silent | a listing, only when the head is missing |
| It has fewer fences than its head has terms | lost slots, and a lifecycle rule, which takes the oldest fence first | one listing, beside the replay's first reads |
| The listing shows a slot past the gap | a gap wider than the replay reads ahead, which was 8 | the same listing |

All four are in. I first meant to store the leader's fence in the head. Counting fences needs no new
field, so it protects heads of version 1 too. The checks run before the takeover writes, because a
new fence would make up the count.

Creating every head before the roster would have needed no list of started shards. But a crash in
between then leaves a log with no roster, which is just what must be refused.

Version 1 recorded nothing, so its stores must have every head as soon as they hold a pack. That is
checked before the roster is raised. It wrongly refuses a store whose last act was to add shards
that never started; the old release can still open that one.

One damaged shard does not stop a server from starting, or a restart would turn it into an outage of
all shards. Losing only the newest slots still cannot be seen. That would take a second write for
each commit.

## The start-up check

It raced eight writes on one key. MinIO with two pools fails only about 30% of races, and passed 92
of 120 checks. Errors counted as lost races, so a throttled store that ignored conditions passed.
SeaweedFS failed: it makes each loser wait a second for its lock, and seven of them took longer than
an attempt was given.

Now there are 64 races of two, and only a race with two definite answers counts. Two rivals rather
than more, because with half of all requests throttled a quarter of such races are still whole.
Twenty checks on each store, with `scripts/real-stores`, gave the same verdict every time: MinIO with
one pool and SeaweedFS pass, and MinIO with two pools and Garage are refused.

Demanding definite answers would refuse a store that allows one write a second to a key, as R2
documents. Resending the throttled rival gets an answer, but from a race that was no race. So it is
resent only after four races in a row in which exactly one of the pair was throttled. Random
throttling does that to at most one race in sixteen. This is tested on a model of such a store, not
on R2.

## Which checksum

I sent a wrong value of each kind to both stores.

| | MinIO | SeaweedFS 4.18 | remarks |
|---|---|---|---|
| the payload's SHA-256, in the signature | refused | stored | part of signing, so no store rejects it as unknown |
| `x-amz-checksum-crc64nvme`, `-crc32`, `-sha256` | refused | stored | newer, and optional |
| `Content-MD5` | refused | refused | the S3 library cannot send it with a PUT |

I had expected every store to verify the signed hash. Only `Content-MD5` would cover SeaweedFS. Adding
it under the library leaves it unsigned, and I could not try that on S3, so the signed hash was
chosen and the docs name the gap.

## Variables

With a cloud identity the library read all of `AWS_*`, and with it an endpoint that beat ours. It now
gets a list of the variables that name a role. `AWS_ENDPOINT_URL` stays, since the docs promised it
and an `s3://` URL names no host. `AWS_ENDPOINT_URL_S3` beside such a URL is an error: following it
would move existing clusters, and ignoring it sends a user's data to AWS.
