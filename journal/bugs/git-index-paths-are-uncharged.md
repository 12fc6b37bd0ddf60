# Small git indexes took a server past its memory

**Found by** writing the expected failure for [the uncharged memory of indexes](storms-exceed-memory.md).

**How it showed.** Two sessions each rewrote the indexes of eight repositories. Each index had 1 MB. One merge took 966 MiB on a server with `--work-memory-mib 256`.

**Cause.** A merge was charged four times an index's size. Version 4 gives each path as a change to the last, so these stood for 60 MB of paths each, and a merge parses up to 1,024 indexes at once. I had expected the cache of parsed indexes to be the cause, but that has a bound of its own, 96 MiB.

**Fix.** A merge checks the file first, which copies nothing, and is charged for the paths past the file's size before it copies them. That merge is now refused, having taken 29 MiB. The other readers of an index on a server walk it where it lies.

**Test.** `test_a_merge_is_charged_for_the_paths_in_an_index` in `scenarios/overload/test_uncharged_memory.py`.

**Cost.** Merges that meet one new index at once each read and check it, and share only the copying. That was not timed. A merge whose indexes' paths pass half of the budget is `invalid`.
