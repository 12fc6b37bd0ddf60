# One budget for a server's tails

**The problem.** A tail is the edits of a shard that no checkpoint has yet. Only each shard's was bounded, and in stored bytes, so [large forks killed servers](bugs/large-forks-killed-servers-again-and-again.md), and then killed whoever took their shards over.

**The rule.** A row costs 320 bytes and twice its stored size. That is counted from the structures that hold it, and was not measured row by row. A server has 640 MiB, of which one shard may take half. A transaction must leave room for 1,024 of its own size, or for 80 MiB if that is less. Each shard also has an equal share of a further 80 MiB, whatever the others hold. While over half is in use, idle tails are folded too, so the largest transaction fits in the end.

| option | verdict |
|---|---|
| A lower bound for each shard | No. A server may lead one shard or 1,024. |
| Have a writer wait for room | No. It would wait with its edits made and its session locked, and would keep folded layers in memory, which are the room that it waits for. It is refused, and its client backs off. |
| Charge a fork when it is staged | No. Hundreds would each have made 100,000 rows by then. A fork reserves first. |
| A line between small and large | No. Saves just under it would fill the room that is kept for smaller ones. |
| Let a shard have as much as is still free | No. A neighbour's growth would then stop a shard's small saves. |
| Count the shares against the budget | Tried. Large writers' shares used up the room that was kept for small ones, and the test showed it. |
| Open long tails one at a time | No. One full tail of 0.8 is about five million rows, which is over the whole budget. |
| Read a long tail twice | Chosen. The first reading keeps only each slot's stamp and cost. After its fence the leader reads pieces of 80 MiB, and folds each and raises the floor, so a crash loses no progress. The protocol is unchanged. |

**What remains.** A reader's view keeps its layers in memory after they are folded, uncharged. A shard whose checkpoint is damaged cannot fold, so its tail is loaded whole even past the budget. The working memory of a checkpoint is not charged, apart from the second copy of its edits.
