# A scorer that started just after the entrypoint's end gave a score

**Found by** the independent test of the clients.

**How it showed.** Of 40 agents whose last command stopped process 1, 17 got a valid 1 and the rest no score.

**Cause.** The adapter looked for that end only after a command that it might have killed. One that started later ran beside forklog's init, and its result came before the news.

**Fix.** While the entrypoint is process 1, the adapter looks after every command.

**Test.** `test_no_command_is_scored_that_ran_after_the_entrypoints_end` in `scenarios/adapters/test_entrypoint_endings.py`.

**Cost.** A task with an entrypoint runs one more command after each of its own, and so reaches a lease's limit on commands twice as soon.
