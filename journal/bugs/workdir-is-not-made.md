# A session's working directory was not made

**Found by** the independent test of containers.

**How it showed.** A first command whose `--cwd` named it was `invalid`. So is every command if it is below `/dev/shm`.

**Cause.** It was made only for a relative `--cwd`. And it is made from outside, where the container's own mounts do not show.

**Fix.** It is made for any `--cwd` in it.

Below `/dev` the command's own process makes it, just before it enters it, so each new container has it too.

**Test.** `test_a_sessions_directory_is_made_when_a_command_names_it` in `scenarios/commands/test_container_files.py`.

**Cost.** None.
