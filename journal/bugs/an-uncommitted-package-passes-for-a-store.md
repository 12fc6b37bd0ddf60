# An uncommitted package passes for a store

**Found by** a tester of 0.9.

**How it showed.** Git did not yet track `pkg`. The source edited one file there and left a log, and the target edited another and added a third. That gave four conflicts. With `--take-source '*'` the merge exited 0, and the target's two files were undone and not in `lost`. Both were kept before [the rule for stores](the-rule-for-stores-missed-both-ways.md).

**Cause.** The outermost untracked directory counts as one store, and the target's own changes in it as conflicts, which any glob settles.

**Fix.** A change that is no true conflict is contested only if no glob would match its name beside the store too. So `*` and `*.py` leave such files to merge one by one, as in 0.8, while a glob that names the directory or the file still takes it whole. Refusing under `*` was rejected, since a program gives that glob in order never to be refused.

**Test.** `test_an_uncommitted_package_keeps_the_targets_work`.

**Left.** Under such a glob a real database can be split, with its ignored files listed as left behind. With no glob, edits to different files of that package still conflict.
