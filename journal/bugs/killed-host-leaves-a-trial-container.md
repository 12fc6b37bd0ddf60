# A killed host left its trial's container waiting

**How it showed.** Processes named `crun create forklog-trial-N` outlived the tests that had started their hosts.

**Cause.** A host has crun compile its seccomp filter once, by creating a container, reading crun's state and deleting it. A container that is only created waits to be started, so it waited for ever if the host died between the two calls.

**Fix.** The trial is one `run`, which ends by itself. Its script copies the filter out of the state, which is mounted in it.

**Tests.** `scenarios/nodes/test_runtime_trials.py`.
