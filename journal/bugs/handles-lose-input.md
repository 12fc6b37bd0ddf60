# A command's handles lose input

**Found by** a later independent test of the clients.

**How it showed.** Two handles wrote 50 lines each at once, and the command read about 60 whole. A `write` that raised `Unavailable` forgot its data. After `exec --tty` had attached again, a typed `echo rm /precious` ran `rm /precious`.

**Cause.** The host had one count of the input, and took any bytes below it for a repeat. A handle [asked for that count first](second-handle-eats-input.md), in a call of its own, and the command line always began at 0.

**Fix.** `exec/write` takes a `writer`, for which the host keeps a count apart. Each handle has one, and so has a command line whose input is a terminal. The first call is gone.

**Cost.** A host remembers a command's last 1,024 writers, and refuses an older one that comes back. The servers of 0.6 refuse the field, so they must be upgraded before their clients.

**Test.** `scenarios/clients/test_handles_under_faults.py`.
