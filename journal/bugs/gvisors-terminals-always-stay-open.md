# Under gVisor every terminal's output stays open

**Found by** the tester of [the fix that brought it](output-is-lost-in-terminals-and-packets.md).

**How it showed.** `exec --tty -- echo hi` took 2.2 s and had `output_open`, where release 0.8 took 0.6 s and had none.

**Cause,** by reading. gVisor seems to report no hang-up when a terminal's last process closes it. The timer that the fix removed was what ended it there.

**Fix.** Under gVisor alone, the init again hangs up a terminal that has been quiet for 500 ms after its command.

**Not mended.** So there, as in release 0.8, a daemon that keeps the terminal earns no `output_open`. To look for the processes that hold it would mend that, and has not been tried.

**Test.** `test_a_terminal_that_nothing_holds_is_not_open`.
