# SWE-ReX's server reaped no orphans

**Found by** the independent test of the clients. No release had it.

**How it showed.** A test that stopped a daemon and waited with `kill -0` never saw it go.

**Cause.** The start script replaced itself with the server, which was then [process 1](entrypoint-is-not-process-1.md). `DockerDeployment` keeps a shell there.

**Fix.** The shell stays.

**Test.** `test_a_deployment_reaps_orphans` in `scenarios/adapters/test_programs_that_end.py`.
