# Compaction changed the times that a merge gave

Found by an independent test of merges, in two forms. A second merge into an idle target was no fast-forward
once the source had been compacted. And a small file that nobody had touched was dated anew. In both, `make`
kept a stale output.

## Cause

Compaction moves small files out of the map into chunks, so the same bytes get other extents. The merge took any
differing key for a change.

## Fix

Where only the extents of a file differ, the merge compares its bytes.

## Test

`compaction_neither_stops_a_fast_forward_nor_touches_a_file` in `crates/files/merge/tests/merges/times.rs`, and
`scenarios/merges/test_compacted_merges.py`, whose two tests were expected failures.

## Cost

It reads the small files that compaction has moved since the ancestor.
