# After another handle had written, `write` dropped the start of its data

**Found by** the third independent test of clients.

**How it showed.** Two Python handles of one command wrote in turn. The command missed as many of the first one's next bytes as the second had written.

**Cause.** Each handle counted the input for itself, and the host takes bytes below its own count for a repeat.

**Fix.** A handle asks for the count before each `write`. Comparing the bytes on the host would not do, since two handles may well send the same ones.

**Test.** `scenarios/clients/test_command_handles.py`.

**Cost.** One more call for each `write` of a started command. Handles that write at the same moment still needed their own lock, until [each got its own count](handles-lose-input.md).
