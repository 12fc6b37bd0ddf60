# Calls to a frozen host hold up those to healthy ones

**Found by** a later independent test of the clients.

**How it showed.** Beside 600 stuck reads, a command of 1 s on another host timed out at 5 s. Beside 100 stuck kills, a lease with a `ttl` of 5 s expired.

**Cause.** A command's reads shared 512 turns with every other call, and renewals shared 64 with kills.

**Fix.** A command's call goes over HTTP/2 if no turn is free, and renewals have turns of their own. More turns for commands would have passed the usual limit on open files.

**Test.** `scenarios/clients/test_handles_under_faults.py`.
