# A command that met damage in the store failed as if by its own doing

**Found by** the independent test of clients.

**How it showed.** It got `EIO`, exited 1, and its trial was scored.

**Cause.** Only the host knew why the read had failed.

**Fix.** The mount says when it last failed an operation for damage. If that was while a command ran, the command is `interrupted`, whatever its status.

**Test.** `test_only_the_command_that_meets_damage_is_interrupted` in `scenarios/outcomes/test_command_damage.py`.

**Cost.** One more request to the mount for each command. Nothing tells whose read failed, so the lease's other running commands are interrupted too.
