# A repeated merge brought what the first had left behind

**Found by** the independent test of the core. [The fix for scratch directories](preset-splits-scratch-directories.md) had caused it.

**How it showed.** `--take-source /tmp/run/result` brought that file alone. The same merge again edited and deleted other files there, with nothing in `decided`.

**Cause.** That file was the directory's only conflict, and the glob settled it for good. The second merge saw no conflict, and so no reason to keep the rest out.

**Fix.** A change that the preset once left behind as scratch counts as a conflict for as long as the target has the directory. The record already tells those from the caller's exclusions, which a later merge still brings.

To leave the taken file unsettled would not have helped, since both sides then have the same bytes there.

**Test.** The last row of `test_a_scratch_directory_costs_no_other_work_however_often_it_merges` in `scenarios/merges/test_merged_units.py`.

**Cost.** A target that undoes its own edit still needs `--take-source` to get the source's directory.
