# Empty files in `/dev/shm` killed every later command

**Found by** the independent test of containers.

**How it showed.** A command that made them was killed for memory, and so were three that tried to delete them.

**Cause.** `/dev/shm` and `/dev` had a limit on bytes and none on inodes.

**Fix.** Each has one inode for 16 KiB of the container's memory.

**Test.** `test_a_full_place_in_memory_leaves_room_for_commands` in `scenarios/commands/test_container_files.py`.

**Cost.** None.
