# A kill that was not confirmed passes for done

**Found by** a later independent test of the clients.

**How it showed.** The server was down as a handle's block ended. Nothing was raised, and the command went on writing.

**Cause.** `__aexit__` dropped every error of the kill.

**Fix.** It raises `Unavailable`, or adds a note to the exception under way, and the client repeats the kill until it has an answer or is closed.

**Test.** `scenarios/clients/test_handles_under_faults.py`.
