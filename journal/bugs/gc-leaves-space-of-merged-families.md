# `gc` left most of the space of deleted families that had merged each other

**Found by** the independent test of operators' tools.

**How it showed.** Two families merged each other 25 times each way, and were deleted. `gc` exited 0 with 7.3 of 10 MB still stored, and freeing that took four runs.

**Cause.** Each pin that a merge made keeps the position that names the one before, so they go one to a round, and `gc` makes 16. It followed a chain to its end only if the pins were of the kind that a base has.

**Fix.** It follows every pin that a family with no session lets go of. Such a family can make no new one, so a busy session cannot keep `gc` going.

**Test.** `scenarios/stores/test_merged_families.py`.

**Cost.** Such a `gc` takes one pass for each merge in the chain.
