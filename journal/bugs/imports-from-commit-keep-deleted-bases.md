# Imports that began from a committed base keep every deleted base (open)

**Found by** the independent test of imports and storage.

**How it showed.** The first of five nightly imports was `--from` a committed base. Each replaced 10 MB and deleted the base before, and the store grew by 10 MB each night.

**Cause.** An import pins all of the base that it shares with, until the collector narrows the pin. That gives up if any shared chunk lies in another shard, as a committed base's do, and every later base inherits such a chunk.

**Fix.** None was tried. Each later base would have to pin the committed base itself before its wide pin goes, and the collector's model would first have to cover committed bases and their imports. A mistake there loses data, where this only keeps it. One import with `--no-share` ends the series.

**Test.** `test_imports_from_a_committed_base_let_earlier_ones_go` in `scenarios/stores/test_committed_bases.py` is expected to fail.
