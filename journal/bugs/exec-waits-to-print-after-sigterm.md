# `exec 2>&1` into a full pipe waited after SIGTERM

**Found by** the developers.

**How it showed.** It killed its command, and then waited for the pipe's reader.

**Cause.** Its own error went to the pipe that the output had filled.

**Fix.** Once it has an outcome and has been signalled, it exits with 125 within about 2 s, whether or not it could print.

**Test.** `scenarios/clients/test_stuck_streams.py`.

**Cost.** A thread, as it exits.
