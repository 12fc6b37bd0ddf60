# A shell on a terminal never saw the end of its input

**Found by** the independent test of clients.

**How it showed.** `echo CMD | forklog exec --tty -- bash` did not return.

**Cause.** The Ctrl-D was typed while the kernel still edited lines, and reached the shell as a NUL once that edited them itself.

**Fix.** It is typed again whenever the terminal has left that mode and is quiet. A first try typed it as soon as the mode changed, and it was lost again while the shell ran its line.

**Test.** `test_a_shell_that_edits_lines_sees_the_end_of_its_input` in `scenarios/commands/test_command_streams.py`.

**Cost.** The init reads the terminal's mode eight times a second meanwhile.
