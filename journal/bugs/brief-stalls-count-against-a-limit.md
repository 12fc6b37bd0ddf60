# Brief stalls count against a command's time limit

**Found by** reading the rule for [outages](../../docs/outcomes.md).

**How it showed.** A `cat` with a limit of 3 s was sent ten lines, and its server was frozen for half a second at each. It timed out. With no stall it does not.

**Cause.** A command that is busy, or waits for its caller, is excused only during an outage, and silence is one only after 2 s.

**What was weighed.** A lower threshold only moves the line, and takes more slow links for outages, which lets a command outlast its limit.

**Test.** `test_brief_stalls_of_a_server_time_no_command_out` in `scenarios/outcomes/test_brief_stalls.py` is an expected failure. It may pass, since a busy machine can stretch a stall until it is recognised.

**How it ended.** With [one rule](../one-rule-for-time-limits.md), a silence of a second is a stall, and servers tell their callers of their own. A shorter one is a limit, since [a healthy store gives the same late answers](../one-rule-for-time-limits.md#no-exact-rule-exists). The expected failure gave way to `test_waits_of_under_a_second_count_whatever_their_cause` and `test_a_brief_freeze_of_a_callers_server_times_out_no_command_that_it_holds_up`, in `scenarios/outcomes/test_stalls.py`.
