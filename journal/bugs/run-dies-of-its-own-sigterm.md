# A `RUN` died of its own SIGTERM

**Found by** the independent test of builds against Docker.

**How it shows.** A step that stops a server with `kill 0` fails with 143.

**Cause.** Under BuildKit the step's shell is process 1, which gets no signal that it does not handle. Here it is an ordinary command.

**Fix.** A step is [process 1 of a PID namespace](entrypoint-is-not-process-1.md) of its own. Starting the shell with SIGTERM ignored would not do, since its children inherit that and the server would not stop.

**Test.** `test_a_step_outlives_its_own_sigterm` in `scenarios/builds/test_open_bugs.py`.

**Cost.** Two namespaces and a `/proc` for each step.
