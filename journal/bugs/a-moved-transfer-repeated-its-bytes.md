# A transfer that a move repeated had its start twice

**Found by** a tester of 0.8.

**How it showed.** A `get` into a pipe gave 76 MB of a 67 MB file. Harbor's download with `exclude` had two gzip streams, and a right solution scored 0.

**Cause.** A move sends a call again from its start, and neither destination was told.

**Fix.** A pipe stays open across a move, and the `get` raises `Fenced` once it has written to it. So does a `put` of an archive from a pipe. `tar`'s output goes to an `OutputFile`, which each try rewinds.

**On the way.** To open the pipe for each try would not do: its reader takes the first close for the end.

**Test.** `test_a_get_into_a_pipe_does_not_start_again`, `test_an_archive_has_only_the_last_try_of_its_tar`.

**Cost.** None.
