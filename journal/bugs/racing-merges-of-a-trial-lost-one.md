# Of two merges into a trial, one was lost

**Found by** a tester of 0.8.

**How it showed.** Both answered `applied`. A command that returned during a merge was lost too.

**Cause.** A merge replaces the trial's session with a fork of an earlier checkpoint, and nothing held other calls back.

**Fix.** Every call of an adapter takes a turn on its `Branch`. A `merge`, a `restore` and a fork's `stop` hold new turns back. The first two wait for the turns under way, unless the agent has live processes. A call that they then pass over raises `Ended`, and is never confirmed.

**On the way.** A plain lock for readers and a writer would make `drop_processes=True` wait for ever behind a server that runs in the foreground.

**Test.** `test_merges_and_a_command_that_overlap_are_all_kept`.

**Cost.** A command waits for a merge.
