# An entrypoint that could not run twice was blamed on the agent

**Found by** a tester of 0.8.

**How it showed.** After a drain it exited, and the trial got `EntrypointEnded`, which trains as the lowest reward.

**Cause.** Any exit after the first start counted as the task's own.

**Fix.** The end of an entrypoint that a move has restarted is `CannotStart`, however late it comes. No agent can bring a move about, and no time tells a slow failure from an agent's doing.

**Test.** `test_an_entrypoint_that_cannot_run_twice_is_not_the_agents_fault`.

**Cost.** An agent that kills its entrypoint after a move is repeated, and not given the lowest reward.
