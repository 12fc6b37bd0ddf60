# A Harbor agent could void its 0 with something large, or in the way

**Found by** reading the adapter, and by a later independent test of clients.

**How it showed.** A trial that had earned 0 was `RuntimeRequestError` if its agent printed over 256 MiB, left an artifact of over 4 GiB or more than the trainer's disk held, made a path of over 8 KiB, put a file where Harbor uploads a directory, or removed `touch`.

**Cause.** Each failure of a transfer counted as forklog's, although the agent chooses what is transferred.

**Fix.** Long output keeps its start and end, with a line that says what is left out. A download may take a quarter of the free disk. A file past that fails as it would under Docker, and the trial goes on. A directory past that, or one whose export is refused, is listed and read file by file, smallest first, since it may hold the reward. The programs that an upload needs are tried at the start, so a later failure of theirs is the agent's.

**Options that lost.** A fixed limit would give 0 to an honest artifact that fits. Passing over `ENOSPC` would first fill the disk under other trials. A machine with no room for 64 MiB is still at fault, and voids the trial.

**Wrong guess.** A sparse file in a directory does no harm, since exports keep holes. The first test used one, and passed without the fix.

**Test.** `test_endless_output_does_not_void_an_agents_zero`, `test_a_file_that_would_fill_the_disk_does_not_void_an_agents_zero`, `test_a_spoilt_container_does_not_void_an_agents_zero` and `test_a_long_path_does_not_void_an_agents_zero` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** One more command at a trial's start. An artifact of over a quarter of the free disk is left out. Several large downloads at once can still fill it together.

## Several downloads, and Inspect's output

Each download was allowed 64 MiB however full the disk was, so four artifacts of 50 MiB filled one of 150. That allowance is now for a whole trial. A larger download takes a third of the spare room, since Harbor packs and copies an artifact again for a separate verifier. Many trials can still fill a disk together, as they can under Docker.

The Inspect provider raised `OutputLimitExceededError` for long output, which failed any scorer that ran the agent's program. Inspect's Docker provider keeps the end, and now this one does too. Both are tested in `scenarios/adapters/test_harbor_zeroes.py`.
