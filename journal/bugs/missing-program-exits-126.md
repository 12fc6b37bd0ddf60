# A missing program exited 126

**Found by** the independent test of commands.

**How it showed.** Under `--user`, with a directory in `PATH` that the user could not search, a program that was nowhere gave 126 and not 127.

**Cause.** Any `EACCES` from `execve` was taken for a program that may not be run.

**Fix.** In a search of `PATH`, it counts only if the file can be seen.

**Test.** `test_a_directory_that_cannot_be_searched_has_no_program` in `scenarios/commands/test_command_starts.py`.

**Cost.** None.
