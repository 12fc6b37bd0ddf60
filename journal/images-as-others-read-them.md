# Images as others read them

## Problem

Five imports went wrong, each for a rule of our own where other tools have one already. An archive of containerd's gave the saving machine's architecture. A whiteout under a symlink was dropped. A layer from aufs was refused. `--from` a committed base was refused, and an import after a lost pack lost the same files. The only comparison with umoci used layers that umoci itself had made, which never have such members.

## Layers

| option | why not |
|---|---|
| Whiteouts first, following symlinks unless the layer replaces the link | It is the specification's wording, but needs a look ahead for each link, and still refuses a hard link to a file that the same layer then hides. |
| Each layer in a tree of its own, stacked as overlayfs would | `lib/new` over `lib -> usr/lib` then hides the link. That is Docker's overlay2, but not umoci or containerd, and existing bases follow the link. |
| In order, with a set of what this layer has made | Chosen. It is umoci's rule, so umoci can judge every case. |

The test now generates members in any order, and compares wherever umoci accepts the image. A directory that has been cleared of lower names is remembered, or a layer of n whiteouts over n files would cost n².

Headers of a layer are read as Go's `archive/tar` reads them, since every runtime does: a size on a link or a directory means nothing, blank numbers are zero, and anything may follow the end. Plain archives stay strict, because they have no digest to show that nothing was lost. We still refuse a path that climbs out with `..`, as Docker does and umoci does not.

## Indexes

`manifest.json` was read first because old `docker save` has nothing else. Now the index decides, and the tag chooses before the platform does. The `oci-spec` crate's types were dropped here: they refuse `"manifests": null`, which Go's tools write for an empty list.

If the index lists this machine's platform but the archive lacks its blobs, the import is refused and names `--platform`. Taking the platform that happens to be there was the original fault.

The architecture is under a new key of inode 0, and not in the base's row or in the old `image` key. Forks, commits and mirrors then carry it for nothing, and older nodes pass over it, so the format keeps its version.

## Sharing only what is there

| option | cost for a base of n packs |
|---|---|
| Read and hash every shared chunk | as much as storing it again |
| List the packs | a new call, and a prefix for each family that the base draws on |
| Read the last needed byte of each pack from the store | n small GETs by a call that exists. Chosen |

It finds a pack that is missing or cut short, and not one with a changed byte, for which there is `--no-share`. A base whose map is damaged is passed over by the client and by the server's check alike.

A layer's list was trusted to name chunks that its tree holds. A session can delete those files and be committed. So each chunk of a list is now looked up by its hash among those that were found sound, and the layer is read afresh if one is absent. That one rule covers the lost pack too.

## A host's copy of an image

| option | why not |
|---|---|
| Mount the image through FUSE and the checked cache | It is right by construction, but the container would then depend on its base staying undeleted, and on a second mount across upgrades. |
| fs-verity | It needs a file system that was made for it. |
| Hash every byte for each lease | A storm would pay about a core-second for each gigabyte and lease. This was not measured. |
| `stat` every name for each lease, and hash when a ctime has moved, after a restart, and every five minutes | Chosen. Siblings that arrive together share one check. |

What is left: damage by the disk itself can be served for five minutes, and a running container keeps its copy.

## The adapters

Harbor gives an exception that it does not know the policy "grade it anyway". `Fenced` was unscored only because the verifier then failed on the same dead lease. With `Interrupted`, or a verifier in a container of its own, the trial got a reward. Naming our exception after one in Harbor's list would not help when an agent catches it. So a session keeps its first failure and raises it ever after, and a separate verifier asks the agent's session before it starts.

Docker starts a task without waiting for its entrypoint, and its own second or so of start-up hides the race. Ours is much shorter. So the idle command that the entrypoint is given prints a line, and the task starts after that.
