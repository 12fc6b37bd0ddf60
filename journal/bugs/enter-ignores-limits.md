# `enter` and `run` ignored a session's limits

**Found by** the developers. A review found that a session with `--network none` got a way out too.

**Cause.** Limits are a container's cgroup and filter, and a sandbox has neither. A host heard of limits only with a remote call, and `enter` asks no server.

**Fix.** A grant now carries the limits that the session was given, and the host notes them in the lease's directory of its registry. `enter` reads them there. With `none` it gives the sandbox no interface. It refuses any other limit, and names `exec`.

**Options that lost.** Applying the limits in force would refuse every command, since every session gets defaults once its cluster has a host with a runtime. So only what somebody asked for counts. A cgroup for each sandbox would need root, and a second copy of the code that tells whose doing a kill for memory was. It was not built.

**Tests.** `test_enter_and_run_refuse_a_limit_that_they_cannot_keep` and `test_enter_gives_no_network_to_a_session_that_has_none` in `scenarios/commands/test_command_surroundings.py`.

**Cost.** One link for each lease that has such limits, and one `readlink` for each command.
