# Brief stalls count against a command's time limit

**Open.** No fix has been built.

**Found by** reading the rule for [outages](../../docs/outcomes.md#outages).

**How it showed.** A `cat` with a limit of 3 s was sent ten lines, and its server was frozen for half a second at each. It timed out. With no stall it does not.

**Cause.** A command that is busy, or waits for its caller, is excused only during an outage, and silence is one only after 2 s.

**What was weighed.** A lower threshold only moves the line, and takes more slow links for outages, which lets a command outlast its limit.

**Test.** `test_brief_stalls_of_a_server_time_no_command_out` in `scenarios/outcomes/test_brief_stalls.py` is an expected failure. It may pass, since a busy machine can stretch a stall until it is recognised.
