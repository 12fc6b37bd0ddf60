# A scorer that started just after the entrypoint's end gave a score

**Found by** the independent test of the clients.

**How it showed.** Of 40 agents whose last command stopped process 1, 17 got a valid 1 and the rest no score.

**Cause.** The adapter looked for that end only after a command that it might have killed. One that started later ran beside forklog's init, and its result came before the news.

**Fix.** Once the adapter has heard of the exit, no command returns before that is recorded. Inspect's clean-up also looks once more, and withdraws the score. Harbor and `--no-sandbox-cleanup` got such a look [later](score-overtakes-entrypoints-end.md).

**What failed first.** A look after every command doubled their time, which the agent's limit counted: 100 took 13.6 s and not 7.0. And a `/bin/sh` that printed anything passed for the entrypoint's end, so now the host must confirm it. The independent test of that fix found both.

**Test.** `test_no_command_is_scored_that_ran_after_the_entrypoints_end` in `scenarios/adapters/test_entrypoint_endings.py`.

**Cost.** A sample with an entrypoint runs one more command at its end.
