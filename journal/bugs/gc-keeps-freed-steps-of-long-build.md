# One `gc` did not free the steps of a long build

**Found by** the independent test of stress and bad input.

**How it showed.** After `build-cache --free`, `gc` left 20 MiB for an image of one byte and 43 steps.

**Cause.** Each step pins the one before, a round of `gc` moved pins one link along that chain, and there are 16 rounds.

**Fix.** A pass says which families the swept one had pinned for its whole life, if it is gone now. After each round `gc` sweeps just those, and then the ones that they release. Such pins lead to families that existed first, so this ends in a busy cluster too.

**What was rejected.** More rounds would only move the limit. Sweeping a shard from its newest base to its oldest was our first plan, but a `RUN`'s link leads through a session's family in another shard.

**Test.** `test_one_gc_frees_the_steps_of_a_long_build` and `test_one_gc_frees_a_chain_of_commands_across_shards` in `scenarios/builds/test_freed_space.py`.

**Cost.** One call between servers for each link. That call and its answer have changed.
