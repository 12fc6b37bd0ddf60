# Checkpoints

## The problem

A new leader has about a second to start, whether its shard has ten sessions or ten million. And
slots, at 30 a second, must not pile up.

## The design

A shard's state is the same Merkle map as a session's files, read on demand, under a layer of recent
edits in memory. After 256 slots or 16 MiB the layer is frozen and folded in, beside the writers.
Nothing is timed, so an idle shard writes nothing. A takeover reads the head and the tail, and
`a_takeover_reads_no_more_of_a_large_shard_than_of_a_small_one` holds it to that: 200,000 rows cost
at most two more reads than 1,000, to the first answer.

The recent layer began as a `BTreeMap` under the staging lock. The collector then needed to read a
large family at one moment without holding its lock, so it is a persistent map, and a `View` is three
pointers. The same pointer solved another problem: a checkpoint's packs are not deleted while any
view holds it, so reads never race the sweep.

## Keeping stored bytes level

Each checkpoint rewrites the leaves that it touches, so old packs end up holding a few cold leaves.

| option | verdict |
|---|---|
| Delete only packs that are wholly dead | One cold leaf pins a pack, with no bound on the waste. |
| Rewrite the whole map when garbage equals live data | Simple, but stops checkpoints for as long as gigabytes take. |
| Thin packs, as for file data | A thin pack is fetched whole and after a miss, on the path of a cold resume. |
| Move nodes out of packs under 60% live, in the next checkpoint | **Chosen.** The live set comes from the branches alone. |

`stored_bytes_level_off_under_churn` rewrites 4 MB of rows five times over, with skew. The store
never holds 2.5× the live bytes, and holds under 1.5× after a forced checkpoint.

## A deposed leader's reads

Its successor deletes the packs that it is reading, which looks like damage. So a read that fails as
`corrupt` first tries to commit. If that fails the caller hears `unavailable` and goes to the real
leader; only a leader that is still one reports damage.
