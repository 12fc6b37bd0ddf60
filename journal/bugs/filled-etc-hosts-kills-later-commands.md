# A filled `/etc/hosts` killed every later command

**Found by** the independent test of clients.

**How it showed.** Under 128 MiB a command appended 200 MB, and three later ones that needed 10 MB exited with 137.

**Cause.** The three files in `/etc` were on the shim's tmpfs, whose size has nothing to do with the session's memory.

**Fix.** They have a tmpfs of their own, of a sixteenth of that memory. `/dev` keeps Docker's 64 MiB, and `/sys/fs/cgroup` is as the runtime makes it.

**Test.** `test_a_full_place_in_memory_leaves_room_for_commands` in `scenarios/commands/test_container_files.py`.

**Cost.** One mount for each container.
