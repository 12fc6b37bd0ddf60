# An uncommitted package passes for a store

**Found by** a tester of 0.9.

**How it showed.** Git did not yet track `pkg`. The source edited one file there and left a log, and the target edited another and added a third. That gave four conflicts. With `--take-source '*'` the merge exited 0, and the target's two files were undone and not in `lost`. Both were kept before [the rule for stores](the-rule-for-stores-missed-both-ways.md).

**Cause.** The outermost untracked directory counts as one store, and the target's own changes in it as conflicts, which any glob settles.

**Open.** Only a glob that names the directory should settle what one side alone has changed, and `lost` should list whatever that removes.

**Test.** `test_an_uncommitted_package_keeps_the_targets_work` is an expected failure.
