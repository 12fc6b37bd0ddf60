# Pulling images

## Problem

Each of a lab's thousands of task images needed `skopeo` and an import by hand, under exactly the name that its task spells. A Harbor job starts dozens of trials at once, many on one image, and nearly all on the same lower layers.

## Who pulls

| option | why not |
|---|---|
| The caller, as `import` does | Python and HTTP callers have no chunker, and callers on different machines cannot share a pull. |
| Whichever server gets the call | Sharing then needs a lock between servers. |
| A server chosen by the reference's hash | It spreads the load, but fifty images over one Debian would fetch and store that layer once on each server. |
| The leader of the bases' shard | Chosen. One table in memory shares pulls and layers, and the routing exists. |

The price is that one server's link and cores bound all pulls. Nothing rests on the table: a pull is an import whose key is the image's id, so after a change of leader two copies still end with one base.

A server that fetches what a caller names can be aimed at anything in its network. So it has a list, empty by default, which is checked on the parsed reference before a client exists. Only digests are passed to the library, so it never follows the `urls` of a foreign layer.

## The same image, the same base

The first design keyed the import by the reference's digest and its name. Then `task:1` and `task@sha256:…` gave two bases, and a tag that moved back found its old base under a key with no way to name it. So the import has no name and its key is the digest of the configuration, as Docker's image id is. Naming is a second commit, which may move a name or add one. A crash between the two leaves a base with no name, which the retry finds.

Names are rows under their shortest spelling, and not their fullest. `x` and `task:1` are then stored as they always were, and an older server still finds them during an upgrade.

## Layers in common

Imports that run at once never shared, because a base can be found only once it is finished. A pull now takes a lock for each layer that it finds missing, in the order of their digests, looks again, and lets go of those that have appeared. It keeps the rest until its base is indexed. Locking only the lowest layer would have been simpler, but would run all pulls over one Debian in turn for ever.

## The library

`oci-client` does the logins and the requests. Its `pull` holds whole layers in memory and chooses a platform by its own rule, so only its raw calls are used, under the same code that reads a saved layout. Reading its source showed two traps:

- It asks `/v2/` how to log in, and takes any answer without a challenge, such as a 429, to mean that no login is needed. The next request then gets 401. We first let a refusal count only the third time. That still said `denied` when every second request was turned away, since a token takes two requests in a row. So after a refusal we now log in ourselves, and repeat each request by itself.
- It fails a blob's stream at its end if the digest is wrong, in a way that looks like a broken connection. So the stream is dropped once its length has arrived, and the import checks the digest.

It hides `Retry-After`, so a rate limit gets the ordinary backoff.

## Kubernetes

Hosts would naturally be a DaemonSet, but other nodes must reach each by a name in its certificate, and such pods have none that the specification promises. A StatefulSet with one pod on each node has, and one wildcard certificate covers them all.
