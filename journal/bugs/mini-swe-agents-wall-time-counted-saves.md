# mini-swe-agent's limit on wall time counted `carry_on`'s saves

**Found by** the developer who stopped Harbor's and Inspect's clocks for those saves.

**Cause.** The agent keeps that limit itself, and gives its environment no way to reach it.

**Fix.** After each command the environment finds its agent among its callers, and puts the agent's start later by as long as the trial's clock has stood. An agent class of forklog's own would be cleaner, but nobody would get it by default.

**Test.** `test_the_agents_wall_time_stands_during_a_save`.

**Cost.** It relies on `DefaultAgent._start_time`, and misses an agent that calls its environment from another thread.
