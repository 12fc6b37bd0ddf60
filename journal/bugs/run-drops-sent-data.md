# What a command had sent over TCP was dropped when `run` ended

**Found by** an independent test of commands.

**How it showed.** A command wrote 20 MB to a slow receiver and exited 0. The receiver got less, and then a clean end.

**Cause.** The network's helper exited with the sandbox. The rest was in its buffers and in those of the sandbox's closed sockets.

**Fix.** The process that waits for the first packet now stays as the helper's parent. When the sandbox ends, it keeps the helper until that has ended its own side of every connection, which it does after passing everything on. After 120 s the remaining connections are reset, so that no receiver sees a clean end.

**Options that lost.** Waiting in `run` would hold up the pause, and would not cover `enter`.

**Test.** `test_run_delivers_what_its_command_sent` in `scenarios/commands/test_sent_data.py`. The reset after 120 s has none.

**Cost.** One more small process for a sandbox that uses the network. Both can outlast the lease by 120 s. Where the kernel lets no parent take its child's descriptors, the helper ends at once as before.
