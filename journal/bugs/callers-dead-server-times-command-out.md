# A caller's dead or only server times its command out

**Found by** the second independent test of the clients.

**How it showed.** A caller knew one of two servers, which was killed for 10 s. A test of 2 s that prints 2 MB was `timed_out`, and Inspect scored 0. So it was if that server led the shard and was frozen.

**Cause.** [The earlier fix](callers-frozen-server-times-command-out.md) had two gaps. It counted one long silence, and not a run of quick refusals. And it stood aside if the host had counted any outage, although a host turns to the other server after 2 s and a caller may be unable to.

**Fix.** Both clients count any failures that have held one call up for 2 s, whatever the host has counted. Python now counts them for each command, and not for its whole client.

**Test.** `test_a_callers_only_server_times_out_no_command` in `scenarios/clients/test_unseen_failures.py`.

**Cost.** A command whose stream an outage held up has no score if it then times out, even if the host excused all of that outage.
