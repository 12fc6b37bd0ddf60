# The stand-in and the S3 client

Every figure is taken against the stand-in, so it must be as slow as its profile and no slower,
while sharing a machine and a disk with what it measures. And it must fail as real stores do.

## Durable, without adding latency

An object is one file: written, synced, renamed, and the directory synced. The rename and the
second sync happen under a lock on the key, which readers take too. Otherwise a reader could see a
slot that a power cut then takes back.

Two syncs are not free, so the delay is a deadline set when the request arrives, and the disk works
inside it. A write lands at a random moment in the first 70% of its latency, so that of two racing writes
the later can win. Sleeping first and then writing would have added the `none` rows to the `s3` rows:

| request, 16 at a time | p50 | p99 | the profile says |
|---|---|---|---|
| `none`, PUT 4 KiB | 8.0 ms | 22.8 ms | |
| `none`, GET 4 KiB | 2.7 ms | 13.5 ms | |
| `s3`, PUT 4 KiB | 31.7 ms | 94.6 ms | 30 / 88 ms |
| `s3`, GET 4 KiB | 27.4 ms | 81.1 ms | 26 / 73 ms |
| `s3`, PUT 4 MiB | 87.4 ms | 180 ms | 74 / 132 ms |
| `s3`, GET 4 MiB | 83.1 ms | 153 ms | 70 / 117 ms |

(`cargo run -p forklog-standin --example fidelity -- DIR`: a development build, one run, on 32
cores shared with other builds at a load of 48.) Small requests were within 2 ms at the median.
Large ones were 13 ms slow, about what copying them took on that machine.

One append-only file with group commit would save a sync, but needs compaction. It was not built,
since the two syncs already hide inside a PUT's 30 ms.

To save CPU, bodies are not signed (TLS or loopback protects them), and only bodies up to 1 MiB
are hashed for their ETag. Small ones are, because on S3 equal contents have equal tags, and a
compare-and-swap that is confused by that should fail here too.

## The controls are objects

Faults and counters are two objects in a second bucket. A separate HTTP endpoint would have needed
its own authentication and its own client; this way the S3 signature and the S3 client do both.

## What the library hides

`object_store` sorts failures by status alone, so a missing bucket is `NotFound`, like a missing
key. A server pointed at a mistyped bucket would see an empty log. The error's text has the reply
in it, but matching on text is brittle, so a layer under the library turns each failing reply into
a typed refusal with S3's error code. Only `NoSuchKey` means absent.

**Bug, found by the conformance test on MinIO:** the read after a refused PUT failed with a
connection reset. MinIO appears to drop the connection after a 412, by when the pool has handed it
out again. The log reads after every refusal, so this would have been routine. A GET whose
connection dies before any answer is now sent once more. Writes never are.

## Sparse packs

A chunk's reference names its pack and offset, so moving a chunk would change every tree that
reaches it. Rather than rewrite trees or keep an index, the collector stores a pack's live ranges
at `PACK.thin` and then deletes the pack; a reader that gets a 404 looks there. The live set of a
closed upload only shrinks, so a thin pack that lands late, or a whole pack that does, holds more
than is needed and never less. The thin pack is read in one GET, because its table and its bytes
read separately could come from two versions. The cost is one extra round trip for a thinned pack.
