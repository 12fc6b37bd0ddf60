# Images, and not storing a tree twice

## Problem

Tasks ship as container images that share most of their layers. Only `--from` shared anything, so a second import of the Linux tree stored all 258 MiB again. Collection has no grace period, so "the chunk exists" is never a reason to skip an upload: something must be pinned first.

## Finding what is stored

These were weighed on paper.

| option | why not |
|---|---|
| An index of every chunk | It has 100,000 rows for each tree like Linux's, in the one shard that has all bases, and a lookup for each chunk. |
| One digest of the whole tree | It needs a pass over every byte before the upload starts, and misses a tree that differs in one file. |
| A sample of hashes that leads to a base | Chosen. The base is pinned as `--from` pins it, and its own tree says which chunks it has. |

An import gives 16 chunk hashes. A directory takes the first chunks of the files whose names hash lowest, so a later commit of the same repository gives mostly the same. A stream cannot look ahead, and takes the lowest hashes of its first 16 MiB. The two samples differ, so a large tree that was imported as a directory is usually not found by a tar import of it, nor the reverse.

A hint's key ends with its base, so deleting the first of 200 images leaves the other 199 findable. The pin and its use are one commit. With two, an import that died between them would leave a pin that its owner could drop while the collector was narrowing it.

The new map is made by applying its differences to the shared base's, so the same tree again stores no pack at all. We first missed the refreshed git index, which was stored by another path: a second import of Linux added 3 MB to the first one's 537. It now adds 2 KB.

## Keeping layers

| option | why not |
|---|---|
| A hidden base for each layer | It needs a new kind of lifetime in the collector, and a commit or three for each layer. |
| The tree after each layer, found by chain id | A layer on another parent is read again. |
| A list of each layer's members, with hashes to look up in the base | Nearly every layer has a file that a later one replaces, such as dpkg's status. Its chunks would be gone, and the layer read again. |
| The list and all of its chunks, as extents of inode 0 | Chosen. Pins, narrowing, `check` and collection already treat every extent alike, and needed no change for it. |

The price is that files which an upper layer deleted stay stored, as they do in the image.

Layers are unpacked lowest first, so the files of shared lower layers get the same inode numbers in every image, and the map's nodes are shared too.

200 images over the same 79 MB of gzip layers, each with 1 MB of its own, stored 297 MB for 279 MB of distinct layers. With the first 199 deleted, 86 MB were left.

## Streams

`docker save` puts its manifest last, and a server writes nothing to its disk. So each file of a stream is judged by its first bytes, and read as a layer unless it is JSON. An error counts only if the manifest then names that file.

## Whiteouts and links

At first all of a layer's whiteouts were applied before its members, and followed no symlink, so that a layer which replaces `lib -> usr/lib` with an opaque directory would not empty `usr/lib`. That dropped `lib/.wh.old` in silence while `lib/new` followed the link. [Images as others read them](images-as-others-read-them.md) has the rule that replaced it.

## Trust

The client computes the digests, and a server sees only that the tree names chunks which it may. A token that can import could therefore plant a wrong list for a layer's digest. It can also delete every base of its namespace, and hints do not cross namespaces.
