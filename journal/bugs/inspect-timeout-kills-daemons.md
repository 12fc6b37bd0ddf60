# An Inspect command's `timeout` killed its daemons

**Found by** reading Inspect, after [the same fix for Harbor](harbor-command-timeout-kills-daemons.md).

**How it showed.** A server that had left the command's process group was gone after the timeout. Docker's provider runs `timeout`, which kills only the group.

**Cause.** A host's time limit kills every process of a command.

**Fix.** `exec` takes `spares_daemons`, and the limit then kills the group. If the supervisor does not confirm that within 10 s, every process is killed as before. A shim of 9e01e68 is not sent the field, and the client leaves it out once a server has refused it.

**Options that lost.** The adapter's own clock would not stop in an outage, and would run late while a framework blocks its event loop. A wrapper in the image would change the command's variables and messages.

**Test.** `test_a_commands_timeout_spares_a_daemon_of_another_group` and `test_a_commands_timeout_kills_its_own_group` in `scenarios/adapters/test_inspect_scores.py`.

**Cost.** One more field. The group gets SIGKILL at once, where Docker's sends SIGTERM first.
