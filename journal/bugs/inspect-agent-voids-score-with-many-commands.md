# An agent voids its score with 65 commands at once

**Found by** the second independent test of the clients.

**How it showed.** A model called Inspect's `bash` tool 65 times in one turn, and its sample ended with `Unavailable`.

**Cause.** A lease runs 64 commands, and refuses more in a way that counts as forklog's failure.

**Fix.** The adapters run 60 of a lease's commands at once, and the others wait. The wait comes before a command's own limit starts, since cancelling one that no host has heard of would look like an outage.

**Test.** `test_more_commands_than_a_lease_takes_void_no_score` in `scenarios/adapters/test_inspect_as_under_docker.py`.
