# The manual of `9e01e68` against its product

An independent reading of that manual found places where two pages disagreed, and places where a caveat took back part of a promise. The rule was that the product changes and the promise stays. This is where each stands, from reading today's pages and the bugs' files. *Open* means that the README's known issues have it.

## Pages that disagreed

| subject | now |
|---|---|
| The README's promises had no exceptions | They point to the known issues |
| No promise depends on clocks, but builds after a merge did | Fixed up to 30 minutes of skew, and open beyond |
| Whether an empty save asks a server | An empty `fsync` does, and an empty `syncfs` does not |
| `run` and SIGTERM; what exit 3 promises | The product is as it was. The page on the command line now names the exceptions that other pages had |
| Mapped stores could end a lease | Fixed |
| An outage only delays, but took exit codes away | Open |
| A frozen host's command had three outcomes | They are three cases: `interrupted` at a time limit, `unavailable` at the caller's timeout, and `fenced` once the lease has ended |
| A closed client's mounts; every byte of output; what a container reaches; files that the preset drops by name | Open |
| An import takes a used name only with `--from`, and a pull takes any | Both were true, and one page now says so |
| The README left out loop devices | Added |

## Caveats that took a promise back

| subject | now |
|---|---|
| `syncfs` before Linux 6.18 | Fixed for a lost lease. Open for a dead host, with [a proof](bugs/known-kb5-syncfs-after-death.md) |
| `--fsync background` and `--allow-unheard-syncfs` | Callers opt into them, and no example does. An upgrade that would stop hearing `syncfs` is [refused](bugs/upgrade-stops-hearing-syncfs.md) |
| The loss of a shard's newest slots | [Fixed](bugs/known-kb1-newest-slots-lost.md). A store that goes back whole is open |
| A write that has not returned is saved in part; racing stores have no order; a fenced mount reads its cache | Kept, and no fix was tried |
| What the preset leaves behind, and a hard link's old bytes | Kept as the documented rules of a merge |
| Merged times, and conflicts after a crossing | Several cases are fixed, and the rest are open |
| A call that ended `unavailable` applies later | Open |
| A stopping host gave up its unsaved writes | [Fixed](bugs/known-kb39-stopping-host-gives-up.md) |
| A failed takeover ended the old lease | Fixed, unless the new host dies after its trial mount |
| `make` misses a mapped store | Open |
| A mount lags after a killed write | Fixed, but for the upgrade from `9e01e68` |
| `out_of_memory` was a guess | Fixed, and open under gVisor |
| An import shared damaged packs, and took `--at` at its word | Fixed |
| A failed `put` left part of a file | [Fixed](bugs/known-get-and-put-leave-halves.md). A failed export still leaves what it wrote |
| A machine-wide `sync`, and a `syncfs` that cannot be killed | Open |
| An odd object's name stopped collection | [Fixed](bugs/known-kb46-foreign-name-stops-gc.md) |
| Some refusals and all fences are kept for good, and a huge family's garbage for hours | Kept, and no fix was tried |
| A replaced token file showed again | [Fixed](bugs/known-replaced-token-file-shows.md) |
| A sandbox is no defence against a hostile root; go-git 5.4 | Kept as stated limits |
| Figures that were not measured again; Amazon S3 and Kubernetes | Still so, and the pages say it |
