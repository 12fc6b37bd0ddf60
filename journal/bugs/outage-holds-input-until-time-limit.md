# An outage that held a command's input used up its time limit

**Found by** the independent test of commands.

**How it showed.** In a store outage of 9 s, `echo hi | exec --time-limit 5 -- cat` was `timed_out`, with no wait recorded.

**Cause.** The clock knew that a command depends on the servers for its output, and not that it does for its input.

**Fix.** The clock has one rule: it stops while a part of forklog is failing or standing still, and the command depends on that part. An input that is open and empty is such a dependence, as a full output is. It takes a real failure too, so no command can stop its own clock.

**Test.** `test_an_outage_that_holds_input_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** A command with a time limit and an open input has its host ask the leader up to four times a second. Nothing tells whether it is reading, so an outage stops its clock even if it is not, [on credit](unread-input-extends-time-limit.md).
