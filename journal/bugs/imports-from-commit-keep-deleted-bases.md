# Imports that began from a committed base kept every deleted base

**Found by** the independent test of imports and storage.

**How it showed.** The first of five nightly imports was `--from` a committed base. Each replaced 10 MB and deleted the base before, and the store grew by 10 MB each night.

**Cause.** An import pins all of the base that it shares with, until the collector narrows the pin. That gave up if any shared chunk lay in another shard, as a committed base's do, and every later base inherits such a chunk.

**Fix.** Such a base follows its wide pins to the committed bases behind them, and copies the pin on each. Only then are its other pins narrowed. Nothing is narrowed across shards. The commit that copies a pin tests that it is still wide, since a base on the way may have let its committed base go meanwhile.

**Test.** `test_imports_from_a_committed_base_let_earlier_ones_go` in `scenarios/stores/test_committed_bases.py`. `crates/control/gc/tests/model/series.rs` stops the last import's pass at every point, deletes and collects all the rest, and then finishes or drops the pass.

**A new commit for each import.** The independent test of the fix tried that. Each import inherited the pins of all the earlier commits, and a base of 4 MiB kept 14.6 after six rounds. The pass now walks those committed bases, newest first, and pins only those whose trees have bytes that it still needs from other shards. If any byte is left over, as when a tree is damaged, it pins them all. Going by the session's family alone would be wrong, since a commit can hold data that its session merged from another. `test_imports_from_ever_new_commits_let_earlier_ones_go` shows it, and the model now has two needed commits and two that must go.

**Cost.** A series keeps the whole of each committed base that it takes a session's data from. A pass over a base with several behind it reads their trees.
