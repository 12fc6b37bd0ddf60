# A trial's fork dropped an agent's file in a place that its entrypoint had written to

**Found by** the developer of [the refusal](a-trials-merge-dropped-unsaved-files.md).

**Cause.** A survey names only places, so one that had changed by the trial's start was left out for good.

**Fix.** The trial lists such a place once it has started, and again at each survey. Any other name, inode, size, mode or owner is a change, and so is a listing that fails.

**On the way.** Times and contents were dropped on paper, since PostgreSQL changes both whenever it is used. So a rewrite of the entrypoint's own file that keeps its size is still unseen. The first listing of `/dev` left its directories out, which a tester found.

**Test.** `test_an_agents_write_is_not_taken_for_its_entrypoints`.

**Cost.** One command at the start and at each survey, for each place that an entrypoint has written to. A file that its service makes there later is now refused too.
