# A fault that stopped only the calls to a host timed its commands out

**Found by** the developers, by reading.

**How it showed.** With a host's incoming calls held for 15 s, a command that printed 2 MB was `timed_out` at 12 s, with no wait recorded.

**Cause.** A host counts an outage when its own requests fail. Those worked, so a full output looked like a slow reader's.

**Fix.** While a command depends on its streams, its host also asks the lease's leader to call it back. No answer for 2 s, or a failure, is an outage like any other.

**Options that lost, and what is left.** A fault between a caller and the servers still counts as a slow reader, since a caller could otherwise stop the clock at will. A server of an earlier release lacks the call, and is taken to be in reach.

**Test.** `test_a_cut_from_servers_to_the_host_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** The new call `host/call-back`, up to four times a second for each lease with such a command. It reads nothing from the store.
