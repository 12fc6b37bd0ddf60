# A refused `exec` kept its key

**Found by** the independent test of commands.

**How it showed.** `exec --key K --cwd DIR` was refused because the directory was missing. Once it was there, the same key still said that it was not.

**Cause.** Only the command's own process finds that out, by which time the key is recorded, and the refusal became its outcome.

**Fix.** An entry whose outcome is `invalid` gives way to a call of another series, and its own series is then recorded as refused. Forgetting the entry at once would not do: with open input, the caller hears of the refusal from `exec/read`, which must be safe to repeat.

**Test.** `test_the_key_of_a_command_that_never_started_can_be_used_again` in `scenarios/commands/test_refused_commands.py`.

**Cost.** None.
