# An automatic move undid another caller's synced write

**Found by** a tester of 0.8.

**How it showed.** The command line synced a file under a Python workspace's lease. After a host's death or a drain, the workspace's next call rolled the session back to its own checkpoint.

**Cause.** The comparison of positions was skipped whenever a call was under way, and the call that finds a lease lost always is.

**Fix.** The client names itself in each call, and the leader undoes saves only if no other caller has sent the lease a command or a `put`.

**On the way.** A first fix in the client alone could not tell, with `carry_on` and a dead host, another caller's save from half of its own command.

**Test.** `test_a_move_keeps_what_another_caller_has_synced`.

**Cost.** Such a workspace gets `Fenced`.
