# A server's death fails SWE-ReX's running command

**Found by** a tester of 0.9.

**How it showed.** A server was killed during `runtime.execute`. The call raised `Unavailable: the stream was cut off`, and the trial had no score. Under load, two such deaths cost 7 of 8 trials. The other adapters' commands outlast a server.

**Cause.** Each of SWE-ReX's requests is one forwarded connection, which cannot go on through another server.

**Open.** A forwarded connection would have to resume by offset, as `put` and `get` do. That was not tried.

**Test.** `test_a_command_outlasts_a_servers_restart` is an expected failure.
