# A command's `timeout_sec` killed its daemons

**Found by** reading Harbor, after [the fix for the agent's timeout](harbor-timeout-kills-agents-daemon.md).

**How it showed.** A background process was gone after its command had timed out, and the reward was 0. Harbor's Docker provider ends only its own client.

**Cause.** The adapter gave the host a time limit, which kills every process of a command.

**Fix.** The adapter keeps the time from the command's start, and then kills only the first process. If outages held the trial up meanwhile, it has no score.

**Options that lost.** A field that has the host spare the other processes would keep its clock, but older servers and shims refuse unknown fields.

**Test.** `test_a_commands_timeout_spares_its_daemon` and `test_an_outage_is_not_a_commands_timeout` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** Such a command takes three more calls. An outage that carries it past its `timeout_sec` voids the trial, where the host's clock would have stopped for up to 30 s.
