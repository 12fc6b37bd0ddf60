# A caller's frozen server timed its command out

**Found by** the independent test of containers.

**How it showed.** The server that `exec` talked to, which did not lead the shard, was frozen. A command that needs 1 s and prints 3 MB was `timed_out` at 3 s.

**Cause.** The host [tests only the leader](frozen-server-times-commands-out.md), so to it the caller was just slow.

**Fix.** Both clients count the silent servers that they give up, which no command can cause. A timeout becomes `interrupted` if one was given up during a write of input, or during a read that then brought a full buffer, and the host has counted no outage. A quiet command keeps its timeout.

**What did not work.** At first only `exec/read` counted. The independent test of that fix froze the server before any output, so that `exec` itself brought the full buffer.

**Still open.** A freeze that ends before the client gives up is still charged, and so is any freeze for a client of the HTTP API.

**Test.** `test_a_frozen_server_times_out_no_command_that_it_holds_up` in `scenarios/outcomes/test_unexcused_waits.py`. It does not cover input.

**Cost.** Such a command has no score, even if it would have reached its limit anyway.
