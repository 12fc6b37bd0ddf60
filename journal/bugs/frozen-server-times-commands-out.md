# With one server silent, a quick command timed out

**Found by** the independent test of commands, and the test of clients.

**How it showed.** With the first server of the list frozen, `exec` lost 4 s on every piece of output. A command that printed 4 MB in 20 ms reached a limit of 15 s.

**Cause.** Long calls always began at the first address, and never noted which server had answered. The probe that would have done so starts after 6 s, and each call ended in 4.

**Fix.** `Servers::ask` moves a server that gives a definite answer to the front.

**Test.** `test_a_server_that_is_silent_costs_a_command_one_wait` in `scenarios/commands/test_refused_commands.py`.

**Cost.** None.

**Options that lost, and what is left.** A server that freezes in the middle of a command still holds its output up once, for 4 s, and that counts towards the limit as a slow reader does.
