# `enter` and `run` ignore a session's limits (open)

**Found by** the developers.

**Cause.** Limits are a container's cgroup, and a sandbox stays in its caller's.

**Why it stays.** No fix was built. The manual of 9e01e68 says that the limits do not apply to these two, and every session gets default ones once its cluster has a host with a runtime. To enforce them would kill commands that follow that manual. A host also hears of limits only with a remote call or a hint, and `enter` asks no server.

**Test.** `test_enter_keeps_to_the_sessions_memory` in `scenarios/test_command_surroundings.py`, an expected failure.
