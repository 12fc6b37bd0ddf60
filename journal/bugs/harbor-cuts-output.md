# Harbor's `exec` cut the middle out of long output

**Found by** a later independent test of clients.

**How it showed.** Past 16 MiB, an agent got the start and the end, with no error.

**Cause.** The adapter used the client's default limit, and ignored `truncated`.

**Fix.** It keeps 256 MiB of each stream. A trial that loses any output has no score.

**Cost.** The trainer may hold that much for each command.

**Test.** `test_harbor_gives_all_of_a_commands_output` in `scenarios/adapters/test_harbor_transfers.py`.
