# A command with `--wait` kept its place after Ctrl-C

**Found by** the independent test of users' reports.

**How it showed.** After SIGINT or SIGTERM, `quota` still counted the call, and a freed place stood idle for 5 s.

**Cause.** `resume` and `fork` caught no signal, so they never sent `leave-queue`.

**Fix.** While they wait they catch signals, leave the queue, and then die of the same signal, so a shell sees what it saw before. If the call has been let in meanwhile, they print its mounts, since nobody could pause those otherwise.

**Test.** `test_an_interrupted_command_leaves_the_queue` in `scenarios/queueing/test_order.py`.

**Cost.** Beside a silent server, Ctrl-C takes 2 s.
