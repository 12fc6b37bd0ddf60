# Unread input starved other leases

**Found by** the independent test of commands.

**How it showed.** With some hundred commands that did not read their input, another lease's `wc -c` was `timed_out` and its `put` was `unavailable`.

**Cause.** Each `exec/write` kept its 700 KB of the server's 64 MiB for as long as the shim waited for the pipe, and was then sent again whole.

**Fix.** The shim keeps one piece for each command, and answers at once. A piece that finds no room waits 100 ms and is answered with `full`. Clients then wait with calls that carry no input.

**Test.** `test_unread_input_holds_up_no_other_lease` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** Up to one request's worth of the shim's memory for each running command. An older client ignores `full`, and sends its piece up to ten times a second.
