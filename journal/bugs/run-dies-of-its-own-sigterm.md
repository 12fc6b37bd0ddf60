# A `RUN` died of its own SIGTERM

**Found by** the independent test of builds against Docker.

**How it shows.** A step that stops a server with `kill 0` fails with 143.

**Cause.** Under BuildKit the step's shell is process 1, which gets no signal that it does not handle. Here it is an ordinary command.

**Fix.** A step is [process 1 of a PID namespace](entrypoint-is-not-process-1.md) of its own. Starting the shell with SIGTERM ignored would not do, since its children inherit that and the server would not stop.

**Test.** `test_a_step_outlives_its_own_sigterm` in `scenarios/builds/test_open_bugs.py`.

**Cost.** Two namespaces and a `/proc` for each step.

**Still open under gVisor,** whose kernel [spares process 1 nothing](entrypoint-is-not-process-1.md). We tried both ways for a shell to shield itself, as process 1 under plain `runsc` of December 2022, with busybox.

| the step signals itself | runc | `runsc` | with `trap : TERM` | with `trap '' TERM` |
|---|---|---|---|---|
| and a server | the server ends | 143 | the server ends | **the server lives** |
| in `wait` | 0 | 143 | 143 | 0 |
| in `read` | it gets its line | 143 | **it gets nothing, and exits 0** | it gets its line |
| after `exec` | 0 | 143 | 143 | 0 |
| after `trap - TERM` | 0 | 143 | 143 | 143 |

Each turns a failure that names its line into a wrong result with exit 0, so neither was kept. `test_a_step_outlives_its_own_sigterm_under_gvisor` is the expected failure.
