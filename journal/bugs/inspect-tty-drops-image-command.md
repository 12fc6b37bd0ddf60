# With `tty: true`, an image's command never ran

**Found by** the independent test of clients.

**How it showed.** The image's service was missing, and the sample was scored.

**Cause.** A service with a terminal and no command was taken to run a shell, and got the idle command.

**Fix.** The command runs, with a terminal or with its input open. Only a bare shell is replaced.

**Cost.** None.

**Test.** `test_a_terminal_keeps_the_images_command` in `scenarios/adapters/test_inspect_scores.py`.
