# A full `/dev/shm` ended a small container

**Found by** the independent test of clients.

**How it showed.** With `--memory 64m`, a write of 70 MiB there was killed, so were the next commands, and later ones ran in a new container.

**Cause.** It had 64 MiB whatever the memory. No kill frees those pages, so the kernel in the end killed the init.

**Fix.** It gets a quarter of the memory at most, which leaves room beside a full layer too.

**What is left.** Files in `/dev` and System V segments can still take all of the memory, as under Docker. A container that dies of that has died of its commands' doing.

**Test.** `test_full_shared_memory_leaves_a_small_container_running` in `scenarios/commands/test_command_kills.py`.

**Cost.** Below 256 MiB of memory, `/dev/shm` is smaller than Docker's.
