# `run` drops the end of what its command sent

**Found by** a later independent test of clients.

**How it showed.** The end of a TCP stream was lost, and the peer saw a clean end.

**Cause.** The network's helper exits with the lease, while it still holds data.

**Status.** It was fixed in 0.5. Two simpler cures were ruled out first. By reading, waiting for the sandbox's send queues is not enough, since the helper acknowledges what it still buffers. Waiting for the peer to close would hold `run` behind peers that never do.

**Test.** `test_run_delivers_what_its_command_sent` in `scenarios/commands/test_sent_data.py`.
