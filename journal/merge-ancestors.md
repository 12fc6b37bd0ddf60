# Finding a merge's ancestors

## The problem

The ancestor may be 2,000 generations back or one, in a deleted session or another shard, and there
may be several. A path that an earlier merge excluded has ancestors of its own.

## Options

1. **A vector of positions in each session**, one for every session that it descends from. The common
   ancestors are the maxima of the elementwise minimum, with no walk. But a vector grows with depth,
   and a fork must stay under 1 KB. Not built.
2. **Collect both sets of ancestors and intersect them.** It reads the whole history for every merge.
   This is what the tests' reference does.
3. **Paint downwards from both tips, deepest first**, as git does with generation numbers (chosen).
   It stops when one colour has nothing fresh left, so a fork that merges into its parent reads the
   links of those two and of what was merged in between. Appends are not nodes: a session is a line,
   and only forks and merges are stored as links.

## Excluded paths

"It keeps its earlier ancestor" could be stored: each merge would list its excluded paths with the
ancestor of each. That list is unbounded (a `target/` directory), and must be carried through every
later merge. Instead a link stores its policy, and for a path the graph is simply the graph without
the links that exclude it. Paths fall into classes by the policies that match them, with one search
for each class. A merge that excluded nothing that the source had changed stores a plain link.

At first a class was searched only when a differing path fell into it. That misses a path that both
sides renamed away, which random histories found at seed 302. Now up to 32 classes are searched
ahead. With more than five different exclusion lists between two sessions and their ancestor, the
rest are found from the paths that differ, and that one kind of conflict can go unreported there:
both new names are then kept, and no bytes are lost.

## Beside the collector

The collector drops points that can no longer be an ancestor, and moves links past them. A search
that read one session before such a move and another after it could miss an ancestor and silently
use an older one. So a search reads its own shard from one snapshot, and gets another shard's links
in one call for the whole family. `crates/merge/tests/collected.rs` runs the real pruning against an
unpruned copy: 5,000 histories of 150 steps, with up to three families and six exclusion lists, gave
the same ancestors, and the collector had kept each.
