# A reload made a host forget the servers that it had learned

**Found by** a later independent test of operators' tools.

**How it showed.** The server in a host's `--servers` had been replaced by another. After SIGUSR2 the host reached no server, every `fsync` hung, and SIGTERM dropped the writes.

**Cause.** The new program began again from its seeds, and its trial passed whether or not any of them answered.

**Fix.** A host gives the servers that it knows to the trial and to its successor. An earlier release gives none, so its trial is refused unless one of the seeds answers.

**Test.** `test_a_reload_keeps_the_servers_that_the_host_has_learned` in `scenarios/nodes/test_reloads.py`.

**Cost.** A host of an earlier release cannot be upgraded in place while none of its `--servers` answers.
