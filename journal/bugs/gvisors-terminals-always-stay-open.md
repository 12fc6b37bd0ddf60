# Under gVisor every terminal's output stays open

**Found by** the tester of [the fix that brought it](output-is-lost-in-terminals-and-packets.md).

**How it showed.** `exec --tty -- echo hi` took 2.2 s and had `output_open`, where release 0.8 took 0.6 s and had none.

**Cause,** by reading. gVisor seems to report no hang-up when a terminal's last process closes it. The timer that the fix removed was what ended it there.

**Open.** No fix has been tried. The relay could close once the command has no descendant left.

**Test.** `test_a_terminal_that_nothing_holds_is_not_open` is an expected failure.
