# Fetching what the parent read

## Problem

On a cold host, a rollout's children were ready 2.4 to 3.5 times as late as on a warm one. Ten sessions on a
base made the host [fetch all of it](read-ahead.md), nearest to its root first. A child wants a
shell, git, their libraries and the project's index, one after another, and each of those was a miss among
hundreds of megabytes of guesses.

## Options

| | why or why not |
|---|---|
| Read the tree and git's index first, and skip packs of large files | A prototype cut the storm's store traffic from 21.6 to 7.5 MB a child, and its p99 by 9%. It knows of git alone, and still fetches all the small files of an image. |
| Store a profile with the base | It needs a new format, and somebody to write it. |
| Ask the parent's host (kept) | One small call, and no knowledge of files. The parent read the tree, the index and the programs in the order in which its children will. |

A host notes the first 256 blocks that are read of each base. Each arriving session brings 64 of the set
that its last host has, so a lone one never costs more than 70 MB. A reader that waits for such a block
causes no guesses. Other misses now guess only as far away as the number of blocks that they ask for, which is about the
rest of a directory; before, they went on to the nearest blocks that were lacking, such as git's own pack.
With no host to ask, or no answer within a second, a crowd guesses at the whole base as before.

## Results

Two hosts, the store and 32 children share 8 cores, so a cold host's work is taken from warm ones too. The
roofline is the warm figure and three round trips, about 1.1 times.

| `bench rollout --scale full --hosts 2 --parents 2`, p99 of ready in ms | cold | warm | ratio |
|---|---|---|---|
| before, on a machine whose memory had never been used | 2,423 | 1,030 | 2.35 |
| the whole base, with near guesses, on used memory | 1,020 | 743 | 1.37 |
| the working set | 763 | 836 | 0.91 |

The first row overstates the gain, since first touches of memory were over a tenth of its CPU. The fair comparison is
of the other two, where a cold child's whole episode also fell from 5.0 to 4.2 CPU-s, and from 20.6 to 17.5 s at p99.

| `bench storm` on the Linux tree, the same sizes | cold over warm, p99 | MB from the store, a child |
|---|---|---|
| before | 1.21 | 14.6 |
| the working set, and near guesses | 1.21, 1.33, 1.32 | 15.0, 9.9, 14.8 |
| those, and the whole base after them | 1.18 | 26.1 |

Each figure is one run. The storm gains nothing that shows above the noise: its parents read only the
tree and the index, and its children read files from all over the base. What is left there is 0.15 CPU-s a
child for receiving and decoding, and a wait for each first miss. The last row's time is as good, but it
takes nearly twice as much from the store.

## A warm host does not miss

We suspected that three images overflowed the 2 GiB of decoded chunks. In a profile of a warm rollout on two of
them, no function of decoding or hashing reached 30 ms a child, of 4,000, and the whole of the mounts' threads took 600. The children read
about 240 MB each, and siblings read the same. So the caches were left as they are. The rest of the gap to
overlayfs is round trips, and [a page for each child](dropping-behind-scans.md).

## After a pause

On separate machines, ready was 0.7 to 1.8 s slower after the cluster had been idle. Those machines run DAMON,
which pages out what has not been used for a minute, at a bounded rate. We could not show the delay on one of them.
There 28 children were created, resumed and ran `git status` in a small image:

| | seconds | MiB read from disk |
|---|---|---|
| back to back | 0.69 to 0.76 | 0 |
| after dropping the page cache | 0.69, 0.71 | 18 |
| after 80 s of idleness, when connections have closed too | 0.75 | 0 |

So nothing was changed. The cause may need a longer pause, a large image, or the network between machines.

## On sixteen machines

One machine hid a cost. With the working set alone, the storms *after* the cold one still missed all over the base, which
the old guess had fetched by then. So a crowd now fetches the rest of its base after all, once no read on the host has missed for 3 s.

| `bench storm --scale full`, the same machines | MB that the store served in the first warm storm; the second | their `cksum`, p99 in s |
|---|---|---|
| the working set alone (one run) | 139; 70 | 3.5; 2.1 |
| the rest of the base when quiet (one run) | 19; 9 | 1.8; 2.2 |

The bytes are clear, and the times are within these machines' noise. Fetching the rest at once was not tried again, since it is what
made a cold rollout's children wait. Their p99 for ready fell from 4.7 s to 1.35–1.72.
