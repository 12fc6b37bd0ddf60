# Behind a load balancer, one silent server hung `exec`

**Found by** the independent test of clients.

**How it showed.** A command of 5 s had not returned after 90 s.

**Cause.** An attempt lasted for as long as `/healthz` answered, and that reached another server.

**Fix.** An attempt at a call about a command ends after 25 s. Calls that may take any time, such as `pull`, `gc` and `export`, still rely on the probe.

**Cost.** None.

**Test.** `test_exec_outlasts_a_silent_server_behind_a_balancer` in `scenarios/clients/test_python_waits.py`.
