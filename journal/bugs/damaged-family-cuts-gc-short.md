# One damaged family ended `gc` after its first round

**Found by** the independent test of operators' tools.

**How it showed.** Beside a damaged family, one `gc` left all the packs of an unrelated, deleted base. It took three.

**Cause.** A shard answered with either its result or its first error. So a damaged family hid that the others had released pins, and the rounds that follow those were not run.

**Fix.** A shard answers with both. `gc` goes on while any has released a pin, and ends with an error of its last round. Keeping the first one was wrong: a deleted base fails while it is still pinned, and is gone two rounds later. A shard that does not answer is left out of the later rounds.

**Test.** `test_one_gc_frees_a_base_beside_a_damaged_family` in `scenarios/stores/test_check_lists.py`.

**Cost.** The damaged family is tried in each round. The answer between servers has changed.
