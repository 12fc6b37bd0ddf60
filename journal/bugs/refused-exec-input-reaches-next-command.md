# The late input of a refused `exec` ran in the key's next command

**Found by** the independent test of clients.

**How it showed.** A shell that was started with the key of a refused command ran that command's script, which a slow link had held up.

**Cause.** An `exec` with an open input said `started` at once, and could be refused after that. The fix that freed such a key had opened the way.

**Fix.** A command says when it has its user and its directory, and only then has it `started`. A kill of a refused key stops the key's next command, as that of an unused key does.

**Test.** `test_a_command_that_is_refused_is_never_said_to_have_started` and `test_a_kill_stops_the_next_command_of_a_refused_key` in `scenarios/commands/test_refused_commands.py`.

**Cost.** Input is sent only once the command has been forked.
